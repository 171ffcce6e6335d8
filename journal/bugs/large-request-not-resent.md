# A large request was not resent by 500 ms

**Found by** the model that checked the promises against the fix for slow uplinks (`slow-uplink.md`).

**How it showed.** An entry node that answered one ping and then stopped reading held a request of 1.3 MB for 5 s, and a paused one for 700 ms, before the first resend. This was seen in the client's test model.

**Cause.** Every node got the time that an uplink of 1 Mbit/s needs, since the client could not tell a slow link from a slow reader.

**Fix.** Large requests are resent like any other. Only f+1 late uploads, one of which goes to a correct node, show a slow uplink. The client then resets the connections of the copies, and grants that time for 60 s.
A report of progress by the node was rejected: a hostile node can feign it, and older clients take it for misbehaviour.

A model that tested this found a half-used uplink that collapsed, as it had before: a small request behind an upload was overtaken by its copy, and all requests of that node were uploaded again. During those 60 s a large request now moves only 500 ms after its node has read it. Never moving it let one node hold a burst until its timeout, as the next model found, and moving all but the uploads within their time brought the collapse back.

**Cost.** A slow uplink loses about 1 s per minute to the copies: 1.3 MB took 3.6 s at 4 Mbit/s and 6.1 s at 2. A proxy that buffers megabytes before the slow link still sends the cancelled copies.

**What remains.** During those 60 s a slow reader gets the old time (`large_request_leaves_a_stalling_node_by_500_ms_on_a_slow_uplink`, expected to fail).
Requests of up to 16 KiB have no pings, so a burst of them can still fill a slow uplink with copies (`burst_of_small_requests_does_not_fill_a_half_used_uplink`, likewise).
Tried and dropped: treating a request as large once the pending ones have over 16 KiB together. That test then passed. But after five nodes had stopped reading for 2.5 s, one hostile entry node held
single transfers of a bank with 2,000 requests/s for 3.9 s instead of 0.6 s (in the client's test model).

**Tests.** `unread_large_request_is_resent_by_500_ms` (see `large-requests-resent-while-relayed.md`), `small_requests_between_large_ones_do_not_fill_a_half_used_uplink` and `faulty_entry_nodes_hold_large_requests_for_a_bounded_time`.
