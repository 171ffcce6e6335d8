# A node could not start at the documented minimum of open files

- **Found by:** a model that tested storage.
- **How it showed:** with 160 open files, a node that had fetched a snapshot of 3.2 million ids failed at every start with `Too many open files`.
- **Cause:** an id index holds up to 280 files, and the start accepted a limit that left storage 80.
- **Fix:** storage always keeps 768, so the minimum is 816 and 8 per node. A lower limit is refused at the first start.
- **Cost:** under a limit of 1,024, a node of 13 accepts 166 clients instead of 371 (computed). From a limit of 3,072 on, the reserve is as before.
- **Tests:** `socket_budget::connections_leave_files_for_storage_and_room_for_one_more`, `open_file_limit::connections_leave_a_node_the_files_that_its_storage_needs`.
