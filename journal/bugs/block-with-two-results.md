# Correct nodes executed one block differently, and halted

- **Found by:** a model that tested storage, by reading and then on real nodes.
- **How it showed:** a payee rejected a two-phase transfer with a text id, and the payer paid it under a new id, beside one transfer that was dated days ahead. Two id windows later two nodes signed `settled` for a third payment and two signed `similar_id`. One pair halted, and the ledger no longer verified or restored.
- **Cause:** a store drops a generation of the id log at its next checkpoint, and a lookup read the newest record that the store still had. That is harmless only if a key's `retain_until` never falls. A guard that replaced a void one had its own, shorter retention. Once a node had dropped it, the void or the still older pending record was the newest again.
- **Fix:** [the ledger decides which records exist](../listed-records.md). A lookup skips every page that the id log no longer lists. Rule version 5 never lowers a retention, and a pending guard counts only while a reservation holds it. A block of version 4 is executed in each variant until one has the certified state. `backup restore --previous` brings a halted node back, and lists the results that the ledger contradicts.
- **Not repairable:**
  - The receipt for the discarded result stays validly signed. The restore names its transfer, and the payer must be told.
  - A replay finds no variant if release 0.3.0 read a superseded record that no listed page shows as such: a pending guard in a generation that was compacted after its successor was dropped, a record whose index entry had been reused, or the guard of a reservation that was released over two id windows late. It tries 4,096 variants, up to a certificate 4,096 blocks later. Such a ledger still restores from a checkpoint, and a node still joins by a snapshot.
  - If a bank wrote one key in both modes under version 4, its superseded rejection counts again on every node, until its own retention ends.
  - A block of version 4 that no certificate follows keeps the result that the node's own store gives, since the node may have signed it. So the last blocks before the upgrade can still halt a node, as can a crash of a node that is catching up through such a block. The same restore brings it back.
- **Cost:** the first start builds the index of the id log again. A guard of a reservation takes about 60 bytes of memory (computed). In three alternating runs of `execution_cost` on a busy host, a transfer took 0.46 to 0.59 µs against 0.51 to 0.61, and one with two guards 0.89 to 1.26 µs against 1.06 to 1.22. `verify ledger` of 968,000 transfers of release 0.3.0, with text ids, void guards and compaction, took 2.2 to 2.9 s against 2.1 to 2.6.
- **Why the simulator missed it:** its banks never dated a transfer ahead, so no seed ever compacted a generation. Without compaction the void record stays and hides the pending one. Seeds with a short id window now date one transfer in 32 three days ahead.
- **Tests:** `ids::differential` in `dimora-storage`, `compatibility::variants` in `dimora-ledger`, `safety::superseded_guards` in the simulator, and `storage::diverged_cluster`, on a cluster of release 0.3.0 that has diverged.
