# An unsigned era record froze every client for 20 s

- **Found by:** a model that tested the guards against tolerated parties, on running processes.
- **Symptom:** One update of 1.44 MB without a valid signature, from a hostile node or any server at a node's address, held each call of a gateway or of the command line for 12 to 25 s, past its timeout. It kept one core of each correct node busy.
- **Cause:** The record's commands were applied before any signature was checked, and each batch among them copied all members. The client did that under the lock of its cluster file.
- **Fix:** The nodes' confirmations and the operators' signatures, which cover only the digest, are checked first. The commands are applied to one copy of the members. The client verifies updates without the lock, and replaces its file only if no other task has done so meanwhile.
- **Sibling:** Any update could name an earlier one as its predecessor, which replayed the reversible commands since then before its receipt was checked. The receipt is now checked first, since a rewind changes no node key.
- **Cost:** Clients that share a context and get an update at the same moment may each verify it, at most once per thread.
- **Test:** `eras::no_command_of_a_record_is_applied_before_all_signatures_are_checked` in `dimora-ledger`.
