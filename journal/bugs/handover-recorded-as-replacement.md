# A handover could be recorded as a replacement

**Found by** a model that reviewed the evidence rules, by reading.

**Symptom.** A node voted alone on complaints, and much later followed the votes for a handover whose proof it had not received. It
endorsed the old complaints, and f hostile endorsers completed that to a replacement.

**Cause.** Only the arrival of a proof ended a vote's claim on the view.

**Fix.** The node forgets the complaints once the master commits over 1 s after it last heard a quorum of them. Time without a quorum
does not count. A plain timeout would lose the cause of every view whose end waits for an outage or a slow link.

**Cost.** If such old votes later end the view, it can have an `unconfirmed` record, or none.

**Test.** `node_does_not_endorse_complaints_that_the_view_has_outlived`.
