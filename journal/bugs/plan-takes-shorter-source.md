# A plan silently took a shorter or a damaged source

- **Found by:** a model that tested the operator's tools.
- **Symptom:** With a disk too small for the full backup it took a snapshot. Of two equal backups it took the one with a damaged run of entries. Tens of thousands of entries were lost each time.
- **Cause:** Any error counted against the source, and the first restore that ended was kept.
- **Fix:** A full target is an error. Among sources without block 1, the plan takes the one whose running hashes prove most entries. Blocks that the base still lacks are refused by name.
- **Not taken:** Comparing the heights from which a source and the base have all entries. Every restore of a pruned log loses each account's first partial chunk, so that refused every such plan and told no two sources apart.
- **Cost:** With several pruned sources, one check of each one's history.
- **Test:** `disasters::pruned_sources::full_target_*`, and the pruned campaign, whose first source is a damaged copy.
