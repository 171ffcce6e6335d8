# A file of the id log that was put back as a copy lost its later pages

**Found by** a model that tested the archive on real nodes.

**Symptom.** The file was deleted under a running node and put back as a copy. The next start found it short, and with pruning peers the node needed a restore.

**Cause.** A checkpoint only checked that the name exists, and wrote to the unlinked file.

**Fix.** After it has written the pages, it writes the file again if the named one is absent or shorter than the open one.

**Test.** `a_checkpoint_restores_a_file_of_the_id_log_that_a_copy_has_replaced`.

**Cost.** One more open and two size reads per file and checkpoint.
