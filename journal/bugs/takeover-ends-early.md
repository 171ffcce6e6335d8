# A restarted or paused node gave a silent successor a lag budget

- **Found by:** a model that worked on commit 28f8c56, and reproduced in the simulator.
- **Symptom:** A hostile successor sends its new-view message and no proposal. If a correct node restarts meanwhile, the view lasted 3.9 s instead of 0.5 s, and 1.4 s if the node had only been paused.
- **Cause:** A start resumed the new-view timeout only without the new-view message. And any commit that covered the node's outdated backlog ended the takeover, also one of the previous view.
- **Fix:** A start resumes the timeout until the node has accepted a proposal of its view. Only a commit of that view counts for its primary. The first change alone left the 3.9 s.
- **Cost:** A node that needs over 500 ms to learn the new view's state complains alone for that time.
- **Test:** `unshared_proposals::node_that_restarts_during_a_takeover_grants_the_successor_no_lag_budget`.
