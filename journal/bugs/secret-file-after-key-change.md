# A file that the product had created unasked became the only copy of a secret

**Found by** a model that read the manual.

**How it showed.** A bank changed its signing key, and later lost `details-ID.secret`. Its customers' details were unreadable for good, and its repeats were
conflicts.

**Cause.** The file's secrets derive from the first signing key, but the program derived them only from the key with which it signs.

**Fix.** `account details-key --recover-from EARLIER.key` rebuilds the file, if that key derives the details key in the ledger. The error for a missing
file names the option. So a file that the bank has not asked for holds nothing that its own key files cannot restore. The exception is a key in a token,
from which nothing derives.

**Dropped.** Storing the secret in the ledger under the current signing key. It needs a new record, and gives the thief of any later key all earlier details.

**Tests.** `details_outlast_a_lost_file_a_restart_and_a_new_signing_key`.
