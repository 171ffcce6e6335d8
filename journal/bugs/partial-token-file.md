# The gateway refused every start after a failed write of its token

**Found by** a model that tried bug reports of other systems (`public`).

**Symptom.** After one start on a full disk, every start failed on the empty token file.

**Cause.** The file was created under its final name.

**Fix.** It is written and synced under a temporary name, and then linked without replacing another. Two first starts no longer race.

**Test.** `start_that_cannot_write_the_token_leaves_no_token_file`.

**Cost.** The token's directory must support hard links.
