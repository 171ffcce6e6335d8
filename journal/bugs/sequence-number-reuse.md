# A node reused a sequence number, or continued below a lost one

**Found by** the simulator: seed 257213, and seed 24234 of commit 28f8c56.

**How it showed.** A correct node signed two statements with one number. In the second seed its peers ignored its votes while it showed `voting`, and
its lane stalled.

**Cause.** A start under fast clocks puts the numbers ahead of the true time. Two later starts on lost disks were shown the same number and added the
same constant. A lost statement with a higher number that reaches the peers after the probe makes them ignore all later ones.

**Fix.** Ahead of the clock, a start adds an offset that grows with the time. A peer that ignores a statement returns the one that it holds, and the
signer continues above it. At the greatest number, which only a formerly hostile node has, every statement counts.

**Not taken.** Adding the time only beyond a lead of 60 s leaves the reuse at smaller leads, as the first test shows at 30 s.

**Cost.** One returned statement for each that arrives out of order, within the budget for fetches.

**Test.** `interrupted_recovery::two_recoveries_after_a_clock_error_use_different_sequence_numbers` and
`votes_count_although_a_lost_statement_with_a_higher_sequence_number_arrives_late` in `dimora-sim`.
