# A stale cluster file can be forked, or keep a suspension (open)

- **Found by:** models that reviewed the client; shown in unit tests.
- **Symptom:** f+1 former node keys and m former operator keys of one period can continue a file of that period with false updates. And if nodes prove two lists of the commands of 96ac404, one without a suspension and its end around a registration, a file that holds part of the other keeps that suspension.
- **Cause:** A file is its holder's only source of trust, and nothing in it ages. The ledger keeps only digests of commands, so a node cannot tell that a list omits a pair that cancels out.
- **Fix:** None. The first needs stolen keys beyond the fault limit, and any defence needs trust from outside the file, which the digest of `cluster show` gives. The second changes no payment, since only the ledger decides on suspensions.
- **Not taken:** Considered, not built: an expiry for files would lock out idle banks, against the promise that they need no step. Rewinding across a registration does not help, because the file has already passed the update at which the lists differ.
- **Cost:** None.
- **Test:** Expected to fail: `former_keys_cannot_continue_a_file_from_their_time` and `a_file_continues_from_a_list_that_skips_a_pair_around_a_registration`.
