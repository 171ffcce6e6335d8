# A false ledger that sent no update was never compared

- **Found by:** a model that tested the fork comparison.
- **Symptom:** With a stale file, former node keys at one address and three correct nodes 1.3 s away, `transfer send` reported `settled` for a payment that the true ledger lacked.
- **Cause:** The correct nodes missed the connect timeout, the failed request for updates was ignored, and only an update started the comparison.
- **Fix:** If that request fails although f+1 nodes have accepted a connection, receipts wait for one comparison, with its longer timeouts, or fail with `timeout`.
- **Not taken:** Comparing after every failed request. That would delay each client whose network drops packets to all but f nodes.
- **Cost:** A client with a current file that is too distant for f+1 nodes to answer in time waits once per process, for up to its timeout or 4 s, whichever is longer.
- **Result:** The tester's script gets no false receipt up to 1.8 s. It still does at 2.2 s and 3 s, where its proxy stalls the first step of a handshake for over 4 s.
- **Open:** Fewer than f+1 nodes accept a connection in time, or the handshakes of all correct ones stall for 4 s. By reading, not run: servers that send no update at f+1 former addresses can win the race of ordinary connections.
- **Tests:** `updates::false_ledger_without_updates_is_compared_with_distant_nodes` in `dimora-client`. `false_ledger_without_updates_is_refused_if_no_correct_node_answers` is expected to fail.
