# Banks wait seconds beside hostile nodes and one slow link (open)

- **Found by:** the model that changed flow control, with `scenarios/watchdog/keep-framing-bad-link.toml`.
- **Symptom:** Four hostile nodes withhold from the master, whose link to one correct node has 1.5 s of delay. At 40,000/s the median wait is 2.5 to 2.7 s and the longest 8 to 13 s, against 0.4 and 0.7 s on b6509b0, in three alternating runs each. At 5% of the load it is 2.5 and 6.7 s. All transfers settle, and the master stays.
- **Cause:** Not found. It came with the fixes for slow and full links, and was not bisected.
- **Fix:** None. The fixes stay, since without them a dead master was never replaced, and full links replaced correct ones.
- **Not taken:** Removing the send window, removing the master's fetch allowance, and fetching a lane from others when only its owner's link is slow. None cured it.
- **Cost:** See the symptom.
- **Test:** None yet. The scenario has no limit on the wait, so it passes.
