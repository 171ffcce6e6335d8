# A prompt decision on thousands of instant payments let all of them expire

**Found by** a model that tested the fixes of messages and files, before their release.

**How it showed.** At 80 ms from the nodes, one pacs.002 accepted 8,192 payments and quoted their `EndToEndId`. It took 25 s, and all expired. The gateway had not
delivered them as messages. As many returns took 19 to 23 s.

**Cause.** The comparison with the originals read each record, 256 at a time, and then searched the account with one page of 256 entries at a time. Its cost
had been measured only on loopback.

**Fix.** The gateway reads the records 128 per query, all at once, and then the entries and the details in concurrent pages. An earlier fix read no record for
many decisions, and left returns at 11.5 s.

**Cost.** At 80 ms, the 8,192 decisions take 2.0 s and the returns 1.8 s. 486e590, which compares nothing, takes 0.25 and 0.4 s. See
[stated-originals.md](../stated-originals.md#speed).

**Tests.** `decisions_of_one_message_are_compared_without_a_read_of_each`.
