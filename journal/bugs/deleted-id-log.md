# A deleted file of the id log was never written again

**Found by** a model, by reading, and reproduced on a simulated disk and on real nodes.

**How it showed.** The node went on appending to the deleted file, and its next start had lost the state, which is final if all nodes prune. After one failed rebuild it repaired no other file of the id log either.

**Cause.** The executor writes through an open handle, and the repair opens the file by name. Only a restart cleared the flag of the failed repair.

**Fix.** A checkpoint copies a deleted file from its handle, and appends to the copy. Without space, or after an error, it keeps the handle and tries again at the next checkpoint.
The scrub clears the flag whenever it finds damage in a file that exists.

**Cost.** One open per file of the id log at each checkpoint. Damage that no rebuild repairs starts one after each scrub pass. A crash before the next checkpoint still loses the file.

**Tests.** `pruned_rebuild::a_checkpoint_restores_a_deleted_file_of_the_id_log_although_all_nodes_prune` and `a_deleted_file_of_the_id_log_stops_no_later_repair`, both seen failing.
