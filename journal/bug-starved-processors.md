# Starved processors end views (open)

**Found by** models that ran the cluster on separate machines. It was measured again on one busy host, with one run per figure.

**Starved nodes.** Seven nodes that ran for 3 to 10% of the time settled everything, with waits of up to 5.3 s and no replacement. With 5% of three shared cores nothing settled for 60 s:
the backups committed and the master did not, so it was replaced, and its successor resigned. No fix was attempted.
In the simulator, messages that are read 4 s late make four primaries in a row resign (`processors_that_fall_seconds_behind_end_at_most_one_view`, expected to fail).

**Full lanes** are in `bug-full-lanes.md`. Nothing was changed for starved nodes, so there is no cost.

**`keep-mixed-trouble`** ran twice, with 3% of packet loss added. With the nodes on three cores it failed as above. On eight cores it passed: no replacement, one resignation at the onset of the narrow links, and each request answered or refused.
Throughput in its overload was only 2,500 to 14,000 transfers/s, probably because all packets passed one forwarding thread. Without that, the same overload settled about 80,000/s, against 120,000 on d1e6b7c, with late generators in both.
