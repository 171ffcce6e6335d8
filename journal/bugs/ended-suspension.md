# A cluster file can keep a suspension that has ended (open)

- **Found by:** a model that reviewed the client; shown in a unit test.
- **Symptom:** Commands of 96ac404 suspend a bank, register another, resume the first and change a third. Nodes with pruned blocks prove a list without the first and the third command. A file that has taken the first two from other nodes continues with the fourth, and keeps the suspension.
- **Cause:** The ledger keeps only the digests of commands, and a receipt names the previous update but not the members.
- **No fix in the file's holder:** If the third command had been a funding, it would receive the same three updates, byte for byte, and the suspension would be right. Taking a whole other list instead would let former keys rewrite a current file.
- **No fix in the nodes:** They could find the pair by hashing every suspension for every unknown number, but cannot list it without the operators' signatures. Refusing the list would then withhold every later update, revocations included. Signing the members too would make released clients reject each receipt, and cannot withdraw a list that is proven already.
- **Harm:** No payment or answer uses the file's flag: balances and admission read the ledger. It changes the digest of `cluster show`, and `admin submit` then omits the consent of a head office, which the ledger still demands. A copy of another member's file ends it.
- **Test:** `a_file_continues_from_a_list_that_skips_a_pair_around_a_registration` in `dimora-node` is expected to fail.
- **Cost:** None: nothing changed.
