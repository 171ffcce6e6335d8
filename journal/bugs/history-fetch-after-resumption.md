# Statements stayed unavailable for minutes after a resumption

- **Found by:** a model that tested resumptions on running processes.
- **Symptom:** With one surviving disk and a low `catch_up_mib_per_s`, the other nodes did not get the old blocks in 150 s.
- **Cause:** The base omitted them, and requests for entries used up the holder's budget.
- **Fix:** The base gets every block, so no node fetches them. The same run served its first statement after 1 s.
- **Cost:** The plan and each restore copy the whole log. `journal/resumption.md` has the times.
- **Test:** `resume::campaign::*` reads every statement after resumptions with one survivor or none.
