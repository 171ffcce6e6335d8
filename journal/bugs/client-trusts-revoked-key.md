# A client could go on trusting a revoked key

- **Found by:** a model that reviewed the client; shown with mock nodes.
- **Symptom:** A program that used only `submit` took a receipt that its entry node had forged with a revoked key. So did any client whose first request for updates reached fewer than f+1 nodes.
- **Cause:** Only the typed calls asked all nodes, and a failed attempt counted as done.
- **Fix:** The check is in `submit_with_callback`, which every call uses. Until f+1 nodes have answered, each later receipt starts another attempt in the background.
- **Not taken:** Letting every receipt wait for an attempt. A model that tested it saw a gateway with one reachable node answer in 4 to 7 s, not 0.03 s. Refusing receipts until f+1 nodes have answered. A bank whose network reaches one node could then no longer pay. While it reaches only hostile nodes it still trusts the key, as the threat model says.
- **Cost:** The first receipt of a process that uses `submit` waits for one query to all nodes.
- **Test:** `program_that_only_submits_gets_no_receipt_under_a_revoked_key` and `first_request_for_updates_is_repeated_if_too_few_nodes_answer`.
