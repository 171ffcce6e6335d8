# A repeated `details-key --rotate` registered a key that no other machine had

**Found by** a model that tested the clients on real processes.

**How it showed.** The answer to `--rotate` was lost. The repeat that exit code 3 asks for created key 3, and the feeds of the bank's other gateways ended with `details_secret_unusable`.

**Cause.** The command always took the ledger's number plus 1. The ledger and the secret file are the same after a lost answer as after a complete rotation.

**Fix.** A marker file beside the secret names the key until the answer has arrived. A repeat that finds its key current only removes the marker.

**Rejected.** Registering only a prepared key needs no marker. But a lone `--rotate` after a theft would then succeed and change nothing.

**Cost.** Two more syncs per rotation. The repeat must run on the same machine.

**Tests.** `details::repeat_of_an_unanswered_rotation_registers_no_further_key` in `dimora-client`.
