# Starved processors end views (open)

**Found by** models that ran the cluster on separate machines. It was measured again on one busy host, with one run per figure.

**Starved nodes.** Seven nodes that ran for 3 to 10% of the time settled everything, with waits of up to 5.3 s and no replacement. With 5% of three shared cores nothing settled for 60 s:
the backups committed and the master did not, so it was replaced, and its successor resigned.
In the simulator, messages that were read 4 s late made four primaries in a row resign. That is fixed, at the costs in `late-messages-look-like-slow-clocks.md` and `late-replies-refuse-every-block.md`.
On two cores that 24 busy loops shared, 4 and 7 nodes at 5% settled everything, before the fix and after it. One of the two runs after it had a single replacement under `request_age`, so the first report was not reproduced. With the testbed's `slow_cpu` at 0.5 to 2% on 4 and 7 nodes no view ended, before the fix or after it, and banks waited up to 93 s where the load exceeded the capacity.
With messages that are over 5 s late nothing settles, though at most one view ends (`processors_that_fall_six_seconds_behind_settle_requests`, expected to fail). That is beyond the age of a proposal's time and the lease on the keys.

**Full lanes** are in `full-lanes.md`. Nothing was changed for starved nodes, so there is no cost.

**`keep-mixed-trouble`** ran twice, with 3% of packet loss added. With the nodes on three cores it failed as above. On eight cores it passed: no replacement, one resignation at the onset of the narrow links, and each request answered or refused.
Throughput in its overload was only 2,500 to 14,000 transfers/s, probably because all packets passed one forwarding thread. Without that, the same overload settled about 80,000/s, against 120,000 on d1e6b7c, with late generators in both.
