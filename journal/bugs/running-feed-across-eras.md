# A running feed missed a resumption, hung, or delivered rolled-back credits

**Found by** two models that tested resumptions on real processes.

**How it showed.** In four ways. A feed sent nothing if the account regained its entry count and balance. One that was fetching details retried for ever, and later sent 1,000 rolled-back credits. One with a paused consumer ended with "f+1 nodes agree on an invalid answer". And a `wait_s` ended with `pending` for a reservation that no longer existed.

**Cause.** Each layer kept what it had read ahead, without its era: the verified cursor, open statements, the polls' counts, pages that awaited details, and the height of a reservation.

**Fix.** Each of those now has its era. In a new one, both feeds drop all that follows the last cursor that they have reported, and start as a new feed would. A wait reads its transfer again, and ends with `not_found`. A read of details fails with `rolled_back` by the same check as the outcome stream (`BlockPosition`).

**Cost.** A feed verifies its cursor again after each error, with one query per currency.

**Tests.** `resume::positions::running_feed`.
