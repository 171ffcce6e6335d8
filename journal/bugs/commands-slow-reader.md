# `ledger commands` failed halfway if its reader paused

- **Found by:** a model that tested the clearing house's reports on running processes.
- **Symptom:** Piped into a program that paused for 10 s, the list ended with "no answer within 10s".
- **Cause:** It printed while 8 queries with running deadlines were not polled.
- **Fix:** Each group of 8 ends before its rows are printed.
- **Cost:** A group waits for its slowest query; not measured.
- **Test:** `ledger::interruptions::the_list_of_commands_outlasts_a_reader_that_pauses_beyond_the_timeout` in `dimora`.
