# A resumption lost all account history although the backup had it

- **Found by:** a model that tested resumptions on running processes.
- **Symptom:** With a survivor that had stopped earlier, or installed late, no node held the old blocks. Banks were told to skip their credits.
- **Cause:** The plan left old blocks out of the base if one current disk's report started as early. That disk could lack later blocks, be discarded by its own installation, or be hostile.
- **Fix:** The base gets every block, from all sources together if none has them alone. The plan compares the blocks of each source with the base's, and refuses a difference that the operators have not waived.
- **Not taken:** Omitting blocks that f+1 reports hold. With f hostile nodes the proof takes 2f+1, and then nobody needs to resume.
- **Cost:** The plan and each restore copy the whole log. `journal/resumption.md` has the times.
- **Test:** `resume::campaign::*`, and `disasters::records::base_has_every_block_*` in the simulator.
