# One bank's resolutions made all others wait

**Found by** a model that tested the `admin` area on real processes.

**Symptom.** A bank sent requests of 8,192 decisions on old ids, within its limits, and another bank's transfers waited 9 s
with four nodes on two cores.

**Cause.** A lane's share of execution counted transfers, and any other request as one operation. So it never bound a lane
of resolutions, each of which costs a lookup in the id index.

**Fix.** A request counts as its transfers or its resolutions (`SignedRequest::operation_count`), as the executor's
measurement of its own speed already did.

**Cost.** Bulk resolutions are paced like bulk transfers.

**Test.** `each_resolution_counts_against_the_share_of_execution`.
