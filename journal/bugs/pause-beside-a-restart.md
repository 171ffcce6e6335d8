# A pause beside a restart after slow syncs replaces a correct primary (open)

- **Found by:** a model that tested the fix for restarts after slow syncs, on running processes. Release 0.3.0 has it too.
- **Symptom:** With 4 nodes, one of them hostile, all syncs take 3 s. One correct peer restarts, and the other is paused or cut off. In 4 of 5 runs two correct primaries were replaced within 24 s.
- **Cause:** By reading: the primary resigns early only if over f peers have restarted. A paused peer refuses the delayed proposal too, but its uptime counts it as one that will prepare.
- **Fix:** Not attempted. A peer that was unresponsive since the proposal's time could count like a restarted one.
- **Test:** `restarts::voter_that_pauses_beside_a_restart_after_slow_syncs_replaces_no_primary` in `dimora-sim`, which is expected to fail.
