# A statement that was read during slow clocks omitted entries

**Found by** a model, on real nodes. While all clocks were 12 s slow, a closed statement by time lacked a transfer that had settled under right clocks. The previous statement lacked it too.

**Cause.** The ledger takes the present as right. So during the error it counts the last entries before the fall at the fall's time, as it must after fast clocks are corrected.

**Fix.** The client's clock tells the two apart. If ledger time is over 5 s behind it, a search is refused for a time that follows a fall by up to twice that lag. No ledger rule has changed.

**Not chosen.** A refusal for a fixed time after every fall would block statements after each corrected error, and miss a longer one.

**Open.** If the client's clock is slow too, nothing differs from corrected fast clocks, and the statement is still short.

**Cost.** A client whose own clock is over 5 s ahead is refused for such bounds until it corrects that. `ClientError` has the new variant `SlowLedgerTime`.

**Tests.** `statements::search_by_time_is_refused_near_a_fall_*` in `dimora-client`. `search_by_time_is_right_while_the_clocks_of_the_nodes_and_the_client_are_slow` is expected to fail.
