# A bulk call with a closed and an open creation time executed out of order

**Found by** a model that looked for siblings of [bulk-order-after-stale-key.md](bulk-order-after-stale-key.md).

**How it showed.** After `resume-bank`, the bulk [900,000 at a time that the record limit had closed; 200,000] settled the second, and rejected the first for
lack of funds. A closed time also gave the other members of its chain a final rejection.

**Cause.** The ledger skipped only the closed transfer, which the gateway then dated again and resent.

**Fix.** From rule version 5 on, the rest of its chain and the later new transfers of its request get `record_limit` too. Programs of 0.3.0 resend on that
status as well. A suspended payer is exempt, since it resends nothing.

**Dropped.** Not redating only moves the rejection. Deferring the whole request on sight of a closed time would let a closed *duplicate* block it for good.

**Left.** A row that is redated after `created_in_future` can still be overtaken (by reading). Separate requests of one file never had an order.

**Cost.** Single transfers that share a gateway's request with a closed one take two more round trips.

**Tests.** `no_new_transfer_of_a_request_overtakes_one_with_a_closed_time` in `dimora-ledger`; `bulk_call_with_a_closed_and_an_open_time_executes_in_order`
and `closed_time_fails_no_chain` in `dimora`.
