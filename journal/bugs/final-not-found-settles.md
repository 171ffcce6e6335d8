# A final `not_found` settled

**Found by** a model that tested the `clients` area on real processes.

**Symptom.** With the clocks 1 h ahead for 3 s, a payer read `not_found` after its attempt's expiry, and paid under a new
id. Time fell, the delayed attempt arrived, and both settled.

**Cause.** Expiry was compared with a time that can fall, and a read left no trace.

**Fix** (rule version 3, `execution/absence.rs`). A payer's `not_found` writes a record with the time of the read, under a
key that no transfer can have. An attempt whose expiry is between the present and the highest time so far looks it up.

**Rejected** (argued). Comparing every expiry with the highest time so far would refuse all expiring payments for the size
of the error. A record under the transfer's own key would be overwritten by a submission from the future.

The id index at first refused such a key as damage when it was rebuilt, which the simulator's restore test showed.

**Cost.** One lookup and one record per such read, kept until confirmed time passes it. A suspended bank must not fill the id index, so after
16,384 its reads share one time: if it then reads during a forward error, its transfers that expire before that time are rejected until `set-bank-key`.
At first all reads of a suspended bank shared it. Seed 204906 showed that one read under clocks 28 days ahead then stopped its expiring payments.

**Test.** `an_attempt_never_settles_after_a_final_not_found` and the random histories in `true_time.rs`.
