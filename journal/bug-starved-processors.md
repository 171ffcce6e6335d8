# Starved processors end views, and hostile lanes make banks wait there (open)

**Found by** models that ran the cluster on separate machines. Both were measured again on one busy host, with one run per figure.

**Starved nodes.** Seven nodes that ran for 3 to 10% of the time settled everything, with waits of up to 5.3 s and no replacement. With 5% of three shared cores nothing settled for 60 s:
the backups committed and the master did not, so it was replaced, and its successor resigned. No fix was attempted.
In the simulator, messages that are read 4 s late make four primaries in a row resign (`processors_that_fall_seconds_behind_end_at_most_one_view`, expected to fail).

**Full lanes.** Four nodes on one core, one of which fills its lane, at 1,500 requests/s. All requests settle, and the master stays.

| code | longest wait, s |
|---|---|
| b6509b0 | 6 |
| d1e6b7c | 5, 7, 11, 20 |
| with the lane's limit, the sessions' turns and the client's lasting window | 16, 16, 19, 19 |
| not kept: a lane may have a third of what the busiest lane has certified | 6, 14, 19, 20, 25 |
| in shorter runs, without the client's window; the limit; both; the refusal after a late turn | 12, 16; 17, 28; 14, 15; 8, 11 |

So those fixes have probably made this case worse, and no single one explains it. The simulator shows no effect of the limit, but it shows banks that resend every request doubling the load
(`hostile_lanes_that_fill_the_disks_delay_no_resending_bank_beyond_the_bound`). Nothing limits what hostile lanes store while there is spare capacity
(`hostile_lanes_store_no_more_than_the_window_of_their_bank`). Both are expected to fail.

**`keep-mixed-trouble`** ran twice, with 3% of packet loss added. With the nodes on three cores it failed as above. On eight cores it passed: no replacement, one resignation at the onset of the narrow links, and each request answered or refused.
Throughput in its overload was only 2,500 to 14,000 transfers/s, probably because all packets passed one forwarding thread. Without that, the same overload settled about 80,000/s, against 120,000 on d1e6b7c, with late generators in both.
