# A payment's identity derives from facts that cannot change

**Problem.** Guards, the ids of returns and recalls, and the currency of a notice were derived from the directory and the accounts at the time of each copy. A branch that registered, or a new account, gave a repeat another identity.

**Rule.** An alias changes its bank in one way only: a branch's BIC names the head office until the branch registers. So both share the keys of their guards, and the head office of a bank never changes. 0.3.0 wrote guards under the branch's own id, some of them for good, so a payment to such a branch checks and writes those too. A message about an earlier payment takes its bank and currency from the ledger's record of that payment, or of its own earlier copy.

## Options

| option | result |
|---|---|
| always write the branch's guards, and read the head office's before sending | A node can hold the first copy back until after the read. |
| probe a guard with a transfer that cannot settle | It leaves a record under an id, and shows in reports. |
| write the head office's guards, and only check the branch's | It was built first. A program of 0.3.0 then paid a copy again: [bugs/released-repeat-to-branch.md](bugs/released-repeat-to-branch.md). |
| write both where they fit | It was built second. A payment with two guards wrote the branch's, after a read of the head office's. That left the race of the first option. |
| **four slots for guards** | It extends the wire format by a flag. A transfer without checks is encoded as before. |

A transaction with a UETR writes the guard of its identifiers too, with one value for all UETRs. A value for each UETR would make two equal payments with different UETRs a conflict.

## Cost

Four nodes and two gateways on 3 cores of a busy host, alternately with 486e590. Each figure is the median of three runs, in ms. A run's figure for a single request is the median of 40.

| request | 486e590 | now |
|---|---|---|
| a JSON transfer | 27 | 30 |
| a pacs.008 | 27 | 28 |
| a pacs.008 to a branch that has not registered | 27 | 59 |
| a pacs.008 of 2,000 payments with UETRs | 117 | 196 |
| an import of 20,000 payments with UETRs | 635 | 797 |
| an import of 20,000 CSV rows | 383 | 397 |

The runs of one import differ by up to 70%.

Not covered: a payment with a UETR from 0.3.0 has no guard, and no guard outlasts the id window of a dated payment.
