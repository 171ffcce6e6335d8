# The status page showed a false rate, a false verdict and a cut plot

- **Found by:** a model that tested the page in a browser, on a running cluster.
- **Symptom:** After a pause of its node of 2 to 3 s, the page plotted a settled rate of 0 while the peers settled. For a second after an outage it said that the node was behind. A window that was narrowed while the node did not answer lost the plots' newest part.
- **Cause:** Rates were withheld only after 3 s, but cover 2 s. "Behind" also stood for "cannot tell yet". A plot had no `viewBox`, and is redrawn only on an answer.
- **Fix:** The first sample after a gap of over 1 s has no rate, the verdict says "may be", and plots scale. The verdict's own text can still name the low rate for that one sample.
- **Cost:** A step of the clock leaves a gap of one sample.
- **Test:** `sample_after_a_pause_has_no_settled_rate` in `dimora-node`, and the browser's `test_stale_plot_stays_whole_in_a_narrower_window`. The wording has none.
