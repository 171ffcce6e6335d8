# The status page showed figures that were not measured

- **Found by:** a model that watched the page in a browser.
- **Symptom:** A settled rate of 0 while the node caught up; a plot whose time stopped in an outage; a new master with the old one's delays; on a phone, measurements under the wrong headings.
- **Cause:** An unknown rate was stored as 0. The time axis ended at the last point. Delays outlived their view. The measurements were wrapped text.
- **Fix:** An unknown rate is a gap, also while the node is behind. The axis ends at the newest sample. A new view forgets the delays. The measurements are a table whose cells carry their headings.
- **Cost:** None known.
- **Test:** `browser/test_status_page.py` in Chromium, and `new_primary_is_not_shown_with_the_delays_of_the_previous_one`.
