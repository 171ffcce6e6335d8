# A report from a directory omits saved transfers after a crash

**Found by** a model that read the code of `ledger --data`.

**Symptom.** Banks can hold receipts for a block before a node has stored its certificate. After a crash, a report from that node's directory leaves such blocks out, with a note and exit code 0.

**Cause.** A report takes only what a certificate in the directory proves.

**Open.** No fix was attempted. The running nodes give the whole report.

**Test.** `report_of_a_directory_lists_the_transfers_of_blocks_without_a_certificate` is expected to fail: a backup without its later certificates lists 1 of 303 transfers.
