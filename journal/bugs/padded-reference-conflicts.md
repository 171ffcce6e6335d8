# A true repeat across the upgrade from 96ac404 was a conflict

**Found by** a model that tested the `clients` area on real processes.

**Symptom.** The same body with a reference padded to 35 characters settled before the upgrade, and was a `conflict` after it.

**Cause.** The old programs signed a reference as written, and the new ones trim it. The record holds only its hash.

**Fix** (rule version 3). A resend that differs from a record of version 1 is also compared with every number of spaces after
its reference. That serves all interfaces and files alike.

**Not covered.** Spaces before the reference, or another Unicode form. The ledger cannot try all of those within a bounded cost.

**Cost.** Up to 140 hashes per conflict with a record of version 1, for one id window after that upgrade.

**Test.** `a_trimmed_resend_matches_the_padded_reference_of_a_version_1_record`.
