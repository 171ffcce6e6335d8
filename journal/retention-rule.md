# Pruning under a signed retention rule

**Problem.** `prune = true` was each owner's own decision, and a node asked nobody. If over 2f nodes pruned, statements lost their f+1 sources, and every
unrepaired loss on the others was final. The manual only advised the owners to agree. Found by reading the known issues on lost history: each needed "too many nodes prune".

**Decision.** The ledger holds a rule that the operators sign: at most f named nodes, a height below which all may delete, and a rolling size for all. A node
deletes a segment only if `node.toml` and the rule both say so.

| option | why not |
|---|---|
| delete once f+1 peers confirm a copy | f of them can lie, and all can confirm each other and then delete |
| the rule as an update of the cluster file | every bank's program decodes updates, and a released one fails on an unknown action. Banks do not need the rule |
| a rolling rule by age, which is how a clearing house thinks | ledger time follows the nodes' clocks, so one fault of a common time service would delete history for good. An age is a `prune_below_height` per command |
| any `prune_below_height` | a slip of one digit releases blocks that do not exist yet. The ledger refuses a height above its own |
| a new version of the cluster file for the genesis rule | it would lock released programs out of every new cluster. The table is optional, and only a file that has it gets another id domain |
| a node without permission fetches its deleted blocks at once | after the upgrade no rule exists, so every pruning node would fill its small disk, and over f of them would stall the ledger. It only pauses, with an alert |

**The rule also bounds what a node may lack.** At first it only limited deletions. A model that tested it on real nodes gave all four `prune = true` under a rule that released one
block, and moved three to new directories by snapshots, as the guide says. None fetched an older block, `status --history` succeeded each time, no alert fired, and 11,000 of 12,000 entries
were then refused as pruned. Now a node with a permission fetches back to the bound by which it would delete, and lacks history until then.

- The bound for a size has a slack of one segment. Otherwise the compaction of the active segment would make a node fetch what it has just deleted.
- Such a node still answers "pruned" for the missing entries. With "not ready", one hostile peer that claims old blocks and supplies none would turn every such refusal into a timeout (argued).
- The blocks alone do not restore the entries, which was the wrong guess of the first test. A restore drops those that it cannot prove, and only an execution from block 1
  derives them. Once all nodes have pruned that, `status --history` now fails instead of succeeding, and the guide moves such a node with a whole backup.
- A refilled log can [rarely](bugs/replacements-lost-the-oldest-block.md) start one block after the peers'.

**Left open by the last row.** A node that has `prune = true` and no permission at all, after it has lost it or after a restore of a snapshot, lacks old blocks that the rule
expects of it. It alerts until its owner removes the setting. Operators who name another node meanwhile have fewer than 2f+1 whole copies.

It now fetches them while half of its disk is free (`snapshot-join.md`).

**Cost.** One lock and copy per block on the executing thread, not measured. The rule counts the size of the segments after compaction, so nodes keep slightly different ranges.
