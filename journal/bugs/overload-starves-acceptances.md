# An overload admits reservations and refuses their acceptances

**Found by** a model that overloaded 4 real nodes with two-phase transfers from 100 payers to one payee.

**Symptom.** Completed payments fell from 3,500/s to between 117 and 212/s, and instant payments expired although the payee accepted each at once. With many payees the rate held.

**Cause.** The fair queue ranks a request by its submitter's recent bytes. Each reservation counts against one of many payers, and every acceptance against the one payee.

**Open.** No fix was attempted. The suggestion is to let a payee's decisions go first, up to the number of its open reservations.

**Test.** `overload_completes_as_many_two_phase_transfers_for_one_payee_as_for_many` is expected to fail. At twice the capacity the simulator completes 111 transfers/s with one payee, and 1,452 with 60.
