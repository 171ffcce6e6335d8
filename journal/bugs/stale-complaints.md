# Followers that fell behind in turn replaced a correct primary

**Found by** a model that tested the watchdog on real processes (`watchdog`).

**How it showed.** Three followers had a bad link for 9 s each, one after another. The primary was replaced under `request_age`, although no bank had waited 1 s.

**Cause.** A node that is behind measures a delay of its own, and its finding lasted 30 s.

**Fix.** Findings last 4 s, which is less than the 5 s that the next node needs to measure a delay. The other rules' limits also grow with the node's own latency to a quorum.
Dropping a finding when f+1 peers announce a higher commit was rejected on paper: a hostile primary that commits other lanes keeps every node slightly behind.

**Cost.** Correct nodes must see the same hold within 4 s of each other.

**Test.** `slow_clusters::followers_that_fall_behind_in_turn_replace_no_primary`.
