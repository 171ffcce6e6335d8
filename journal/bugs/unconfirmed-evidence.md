# A replacement was recorded as `unconfirmed`

**Found by** a model that reviewed the evidence rules, by reading.

**Symptom.** With one endorsement of the complaints late by 10 s, the final record named no cause.

**Cause.** The wait was 10 s of ledger time. A successor may withhold a lane for longer before it is replaced, and an outage or a step of
the clocks ended the wait at once.

**Fix** (rule version 3). The wait counts running time, starts anew with each view, and lasts 35 s before a record without a cause.

**Cost.** An `unconfirmed` record appears after 35 s instead of 10.

**Test.** `a_delayed_endorsement_still_confirms_the_cause`.
