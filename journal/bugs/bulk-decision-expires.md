# A prompt decision on thousands of instant payments let all of them expire

**Found by** a model that tested the fixes of messages and files, before their release.

**How it showed.** At 80 ms from the nodes, one pacs.002 accepted 8,192 payments and quoted their `EndToEndId`. It took 25 s, and all expired. The gateway had not
delivered them as messages. As many returns took 19 to 23 s.

**Cause.** The comparison with the originals read each record, 256 at a time, and then searched the account with one page of 256 entries at a time. Its cost
had been measured only on loopback.

**Fix.** For more than 256 decisions, the gateway reads the last entries of its accounts in concurrent pages, and no record. The search of other originals reads
eight pages at a time, of up to 1,000 entries.

**Cost.** In one run of a development build at 80 ms, the 8,192 decisions took 4.0 s and the returns 11.5 s. A release build of 486e590, which compares nothing,
took 0.6 and 0.8 s. Returns still read each record.

**Tests.** `decisions_of_one_message_are_compared_without_a_read_of_each`.
