# A few banks could fill the pending table and the prefetch slots

**Found by** a model that read the rules of admission. Each bank could take four fifths of what was free, so seven in turn left 5^-7 of the table, and every other bank was refused. A bank that held nothing could even take
all of the rest with one request. No stall was needed, since the requests that wait for the lane count too. One bank could also hold all 16 slots for the prefetch of old ids,
and a hostile peer's `Prefetch` entered the time per old id by which banks are charged.

**Fix.** Once less than a fifth is free and the admission queues hold over a quarter, the longest queues lose their newer half. A request must also leave 1/512 of the table free for each doubling of its bank's bytes beyond 1 KiB,
which keeps about 2% for smaller banks in a stall. A bank may hold as many prefetch slots as are free, and its further requests are refused as rate limited, which delays none of its other requests.
The reads for a peer are not timed.

**Not chosen.** A limit of half the table per bank refused the largest bank at 450,000/s (`../overload-onset.md`). A larger reserve would refuse busy banks earlier in every stall.

**Open.** Some dozens of hostile banks still fill the table in a stall.

**Cost.** Not measured: a logarithm per request.

**Tests.** `twelve_banks_that_fill_the_table_in_turn_leave_room_for_small_ones` and `requests_that_wait_for_the_lane_give_way_when_the_table_fills` in `dimora-service`;
`prefetch_for_a_peer_does_not_change_what_banks_are_charged` in `dimora-storage`. The share of the prefetch slots has no test.
