# A program of 0.3.0 paid a branch again

**Found by** a model that tested the fixes of messages and files, before their release.

**How it showed.** A new gateway paid a registered branch, and a gateway of 0.3.0 sent the same pacs.008 under another `MsgId`. Both settled.

**Cause.** The fix of [repeat-to-registered-branch.md](repeat-to-registered-branch.md) wrote only the head office's guards, and 0.3.0 reads only the branch's.

**Fix.** Every payment to a branch writes the guards that 0.3.0 would. It writes the head office's too.

**Cost.** With two slots for guards, this opened the race of [copy-in-flight-during-registration.md](copy-in-flight-during-registration.md).

**Tests.** `release_0_3_finds_the_guards_of_a_payment_to_a_branch`.
