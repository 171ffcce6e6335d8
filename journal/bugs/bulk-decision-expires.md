# A prompt decision on thousands of instant payments let all of them expire

**Found by** a model that tested the fixes of messages and files, before their release.

**How it showed.** At 80 ms from the nodes, one pacs.002 accepted 8,192 payments and quoted their `EndToEndId`. It took 25 s, and all expired. The gateway had not
delivered them as messages. As many returns took 19 to 23 s.

**Cause.** The comparison with the originals read each record, 256 at a time, and then searched the account with one page of 256 entries at a time. Its cost
had been measured only on loopback.

**Fix.** For more than 256 decisions, the gateway reads the last entries of its accounts in concurrent pages, and no record. The search of other originals reads
eight pages at a time, of up to 1,000 entries.

**Cost.** COSTTEXT

**Tests.** `decisions_of_one_message_are_compared_without_a_read_of_each`.
