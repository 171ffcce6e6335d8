# `receipt renew` left receipts that the revocation invalidated

**Found by** models that tested the clients on real processes, in two rounds.

**Symptom.** It exited with 0, and receipts were `revoked_key` afterwards: at a third key change, for `receipt.json.1` in a directory, and for 9 of 3,840 when 64 banks renewed at once.

**Cause.** The command counted signatures under revoked keys as lasting, and the client counted the retiring one, so that other nodes got only 500 ms. A directory gave only its `.json` files.

**Fix.** Both use one rule, `needs_renewal`: f+1 signatures under current keys. Numbered receipts are listed. A later failure no longer replaces the exit code of an invalid receipt.

**Test.** `renewal_counts_no_signature_under_a_retiring_key`, `numbered_receipt_with_revoked_and_retiring_signatures_is_renewed`.

**Sibling**, found by a model by reading. A symbolic link to a subdirectory was skipped without a message, so its receipts stayed unrenewed. Links are now followed, each directory once. `later_failure_does_not_hide_an_altered_receipt` covers that, and the exit code after two failures.

**Cost.** More receipts count as due for renewal, and a renewal waits longer for nodes with current keys.
