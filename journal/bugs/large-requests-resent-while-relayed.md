# Large requests were resent while their node was still relaying them

**Found by** the model that sent requests of 1.9 MB over links of 400 Mbit/s. Each was ordered twice, and small banks waited 7.8 s.

**Cause.** The entry node needs 460 ms to send one to its peers. The client resent it after 300 to 500 ms, four at a time, and moved all of them when a small request behind them was overtaken.

**Fix.** Once a node has read a large request, it gets 1 s per 3 MiB more: at most 500 ms, or 750 ms behind another. Small ones of those are resent one at a time, and only the copy of a large one moves the others (`relay.rs`).

**What failed.** The first version added the time of all earlier large requests while any got receipts, and always resent one at a time. It had no copies in the simulator. But a model that tested it on real processes had censors hold
four requests of 1 MB for 2.5 to 3 s, and one of 21 kB for up to 6.7 s, against the promised 1.5 s. A move also restarted the allowance at the same node. Without any allowance for an earlier request, 27% were copies.

**Not built.** The second node could hold such a copy instead. The bank would wait as long, and upload four copies. A delay that each bank learns comes too late, since each sends only three such requests.

**Gain and cost.** The first version alone left 3.2 s and 29% of copies, since the nodes also fetched each batch again. With that fixed too, it gave 1.01 s and 8.7% of the requests, in one run each. The final version gave 1.16 s and 5.6%, and the censored bursts waited 0.9 to 1.4 s. A censor now holds such a request for up to 750 ms longer than before.

**Concurrent requests.** A later model had censors hold four requests of 2 MB for 1.56 to 1.99 s, since their copies need 0.6 s. Now the delay ends at 750 ms while several are pending and none has been answered.
They wait 1.31 to 1.34 s (four runs). `overload/large-requests` then had 7.7, 9.3, 16.0 and 16.5% of copies, against 5.9, 8.2, 9.0 and 11.3% without, and small banks waited 0.94 to 1.34 s, against 0.86 to 1.43 s.
Those runs also applied the limit to requests that a receipt had moved. Twelve censored requests of 1 MB then waited 1.64 to 2.25 s, against 1.41 to 1.67 s, so those are now exempt. Four then waited 1.35 s, and twelve 1.45 s, in one run each.
Applying it after any receipt gave 26.5% of copies in the simulator, and 26.1% with a limit of 900 ms. So a censor that orders the first request still holds the others for 1.65 s in the model
(`censor_that_orders_one_large_request_holds_the_others_at_most_1500_ms`, expected to fail). Bursts of more than four can also exceed 1.5 s, and have no test that shows it.

**What remains.** The simulator has 5.0% of copies. The third request in a row on one lane needs 1.4 s, and the client cannot tell that from a censor (`large_requests_on_links_with_spare_capacity_are_ordered_once`, expected to fail).

**Tests.** `large_requests_on_links_with_spare_capacity_are_rarely_ordered_twice`, `large_requests_that_their_node_is_relaying_are_sent_once`, `censoring_entry_nodes_hold_a_burst_of_large_requests_at_most_1500_ms`, `censoring_entry_nodes_leave_time_for_the_copies_of_concurrent_large_requests`, `receipts_of_other_large_requests_give_a_censor_no_time`.
