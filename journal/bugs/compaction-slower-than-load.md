# A few misdated transfers made the id log grow without bound

- **Found by:** a model that tested storage.
- **How it showed:** at 168,000 transfers/s, with two a second that were dated a year ahead, the id log had 657 MiB after 120 s and kept growing. Without them it levelled off at 200 MiB.
- **Cause:** a generation with one such record must be read whole, and a block read 16 pages, however many it wrote. It also looked up and copied every record of a reservation that outlasted the generation, at 32 per block.
- **Fix:** under rule version 5 a block compacts after its requests: 16 pages and twice those that it has written, with 32 lookups and 4 per written page. Each generation keeps the last retention of its records that are not dated far ahead, and compaction waits for it. So it copies only far-dated records, which the record limit bounds. The store reads 2 MiB ahead.
- **Result:** at 130,000 transfers/s on three cores the log had 127 to 190 MiB in the last 40 s. That of release 0.3.0 had 489 MiB after 120 s.
- **Tried and dropped, on paper:** listing the pages of far-dated records in the state takes up to 8 KiB per generation, and does nothing for a backlog that exists at the upgrade.
- **Left:** a bank can write one far-dated key again and again, as by returns of one cent. If such records are over about 4% of all, compaction falls behind again. A generation from before the upgrade waits up to a day longer, since its regular retention is not known.
- **Cost:** 8 bytes of state per generation. A generation with a far-dated record is read once more.
- **Test:** `compaction::misdated_transfers_cost_only_their_own_records_under_a_high_load`. Under version 4 its log reaches 1,268 pages, against 333 in its control.
