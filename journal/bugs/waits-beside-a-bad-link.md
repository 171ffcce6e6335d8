# Banks waited seconds beside hostile nodes and one slow link

- **Found by:** the model that changed flow control, with `scenarios/watchdog/keep-framing-bad-link.toml`. It came with that change, and was in no release.
- **Symptom:** Four hostile nodes withhold from the master, whose link to one correct node has 1.5 s of delay. The median wait was 2.5 to 3.1 s and the longest 7 to 13 s, against 0.4 and 0.7 s on b6509b0.
- **Cause:** A node took the queue on the links to f+1 peers for its own. The hostile nodes' connections are throttled for their invalid messages, so they were seconds late, and the slow link made f+1. The node then waited 3 s before it fetched the master's proposals from its idle peers, and the master needed its vote. The simulator throttles no connection, so its copy of the scenario showed nothing.
- **Fix:** The queue delay is at most twice that of the (f+2)-th peer. Unresponsive peers count there, since they leave no room for f hostile ones.
- **Not taken:** The (f+2)-th peer's delay itself: full links then settled 256 instead of 288 of 300 requests/s in the simulator.
- **Cost:** 280 instead of 288 there. With four nodes, a hostile one that understates its round trip hides a real queue.
- **Test:** sim `framing::banks_do_not_wait_for_a_slow_link_beside_late_nodes_that_withhold_votes` (3.3 s before, 0.6 s after). The scenario now limits the waits.
