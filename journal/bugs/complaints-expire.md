# A distant node's complaints never counted

**Found by** a model that tested the watchdog on real processes (`watchdog`).

**How it showed.** With one correct node's messages 1 s late, a killed or censoring primary was never replaced. All correct nodes complained, and none voted.

**Cause.** A complaint had to arrive within 1 s of the receiver's uptime that it repeats, so within a round trip of 1 s.

**Fix.** The receiver keeps, for each peer, the range of its own uptimes that the peer's complaints cover, and votes when 2f+1 ranges share an instant of the last 10 s. The time of arrival no longer matters, and complaints about different moments still do not add up.
A longer lifetime for all was rejected on paper: it adds up complaints that have ended.

**Cost.** None measured.

**Test.** `slow_clusters::faulty_primary_is_replaced_once_although_the_quorum_needs_a_distant_node`.
