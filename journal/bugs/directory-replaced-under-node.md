# A node wrote to the directory that had taken its path

**Found by** a model, trying an operator's slips on a later version of the code.

**How it showed.** After the `mv` steps of a restore under a running node, it wrote its open files in one directory and new files
in the other. It overwrote the checkpoint and renamed the journal of the directory with its votes.

**Cause.** Each operation resolved the path again.

**Fix.** The disk keeps the directory open, and names every file relative to it.

**Not chosen.** Comparing the path with the locked directory before each use, which leaves a race and stops the node.

**Cost.** None.

**Test.** `file_system::a_store_stays_in_its_directory_when_another_takes_its_path`.
