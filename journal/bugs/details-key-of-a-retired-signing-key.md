# A bank's first details key derived from a signing key that it had already retired

**Found by** a model that tested the fix of the [lost text ids](text-ids-after-key-change.md) on real processes.

**How it showed.** A bank paid with a text id, replaced its stolen signing key, and then registered details key 1. `--recover-from` with the stolen key rebuilt that key.

**Cause.** The first note wrote key 1 into the secret file beside the content secret, although it registered nothing.

**Fix.** A note stores only the content secret. Key 1 is added at its registration, and is random if the content secret is not that of the current signing key.

**Rejected.** Deriving key 1 from the new signing key in that case. A machine without the file would derive it too, with another content secret and without an error, and its repeats would be conflicts.

**Cost.** Such a bank must copy the file to its other machines. The content secret still derives from the retired key, since earlier text ids need it.

**Tests.** `details::first_key_after_a_note_derives_only_from_an_unchanged_signing_key` in `dimora-client`.
