# A stop waited for the whole rebuild of the id index

**Found by** a model that tested large ledgers on real nodes. With 109 million ids, a node exited 65 to 151 s after SIGTERM, on a busy host.

**Cause.** The rebuild never looked at the stop signal.

**Fix.** It does so for each file and page of the id log. The node then stops without a checkpoint, and the directory is as after a crash in that rebuild.

**Cost.** The next start builds the index from the beginning. For a start, see `start-ignores-signals.md`.

**Test.** `history::a_stop_ends_the_build_of_an_id_index_and_the_next_start_completes_it`.
