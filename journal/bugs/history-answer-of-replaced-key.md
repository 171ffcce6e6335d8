# A query for history counted the answer of a replaced key

**Found by** a model that reviewed the submission that CI refused.

**Symptom.** The holder of a stolen key and a node that turned hostile after its replacement made a client accept a forged entry.

**Cause.** A query kept its answers for up to the timeout, whatever happened to their keys.

**Fix.** An answer counts only while its key is the node's current one, and that node is asked again.

**Test.** `answer_under_a_key_that_was_replaced_since_does_not_count`.

**Cost.** One more query to a node whose key changes during the call.
