# One bank's resolutions made all others wait

**Found by** a model that tested the `admin` area on real processes.

**Symptom.** A bank sent requests of 8,192 decisions on old ids, within its limits, and another bank's transfers waited 9 s
with four nodes on two cores.

**Cause.** A lane's share of execution counted transfers, and any other request as one operation. So it never bound a lane
of resolutions, each of which costs a lookup in the id index.

**What failed.** Counting each resolution as one operation, like a transfer: the longest wait was still 11.1 s, against 7.5 s
for the release in the same setup. The share starts at its maximum, and a resolution costs about eight times a new transfer.

**Fix.** Each resolution after a request's first counts as eight operations (`SignedRequest::operation_count`), in the lane's
share and rate and in the bank's window. The longest waits were then 3.9, 4.5 and 4.6 s, with four nodes on two cores of a busy host.

**Cost.** Bulk resolutions get an eighth of the share of bulk transfers, even if their reservations are in memory. Single ones
are unaffected. Bulk repeats of old transfers cost the same lookups, and cannot be told from new ones beforehand.

**Test.** `each_resolution_counts_against_the_share_of_execution`.
