# A gap in the log and a damaged id log were not reported

**Found by** models, trying an operator's slips (`../review-slips.md`, `../review-slips-2.md`), and one that tested the alerts.

**How it showed.** `status` showed nothing after segments were removed from an archive, or a bit of the id log was flipped.
`DimoraDiskOutdated` fired only for a lost journal. Each start with a new archive logged "stored data is damaged".

**Cause.** The scrub only counted segments in a metric, and never read the id log. The false warning came from reading an absent
`archive-list`.

**Fix.** The problems `damaged_log` and `damaged_id_log` name both. The rebuild from block 1 overwrites the damaged pages, so the
node keeps replying. Any damage that a start or the scrub finds raises `DimoraDiskOutdated`.

**Cost.** Each scrub pass also reads the id log. A `dimora status` of an earlier release cannot decode a status with a new
problem.

**Test.** `archive::a_start_with_a_new_archive_warns_of_nothing`,
`history::the_scrub_finds_a_damaged_history_run_and_a_damaged_id_log`,
`a_gap_in_the_log_is_reported_until_it_is_filled`, and `a_gap_in_the_log_is_a_problem_*` in the node.
