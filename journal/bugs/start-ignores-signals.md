# A start ignored SIGTERM and SIGINT

**Found by** a model that tested large ledgers on real nodes.

**How it showed.** A start that rebuilt the id index or replayed from block 1 ran to its end after the signal.

**Cause.** The node had installed its handlers, and then recovered the directory on the thread that reads them.

**Fix.** The recovery has its own thread. On a signal the process exits with 0 without waiting for it, which leaves the directory as a crash does.

**Not chosen.** Installing the handlers later, since the first process of a container ignores a signal without one.

**Cost.** The next start repeats the interrupted work.

**Test.** `interrupted_start::a_signal_ends_a_start_that_has_not_finished` in `dimora`, seen failing.
