# Many missing updates made the nodes look silent on a slow downlink

- **Found by:** a model that tested the clients on running processes.
- **Symptom:** With 13 nodes, 260 missing updates and 1 Mbit/s, `cluster update` failed after 4.6 s with `no message for 3.5s`, and stored nothing in two runs of three.
- **Cause:** Every node sent 256 updates in one message before any answer, so none was complete in time. A message of updates did not count as a sign of life either.
- **Fix:** A node sends at most 16 in a message, and each counts. The messages must advance, so a node can send only as many as the file lacks.
- **Second fix:** At 1 Mbit/s the command then stored all updates but exited with 3, since the answers waited behind the copies. If an attempt fails after it has got updates, the command stores them and asks once more on new connections. It now succeeds after 12 to 13 s at 1 and 0.5 Mbit/s (three runs).
- **Rest:** Every node still sends its own copy, so other commands and programs with such a file can time out.
- **Cost:** The client extends its file once per 16 updates instead of once per 256. In an outage, `cluster update` with a stale file can take twice as long to fail.
- **Test:** `updates::node_that_is_sending_updates_is_not_silent` in `dimora-client`, and `bank_service::missing_updates_arrive_in_order_and_in_small_messages` in `dimora-node`. `cluster_file::update_asks_the_nodes_again_once_it_has_stored_their_updates` in `dimora` shows the second fix. `updates::stale_client_receives_at_most_two_copies_of_its_updates` shows the cause of the rest, and is expected to fail.
