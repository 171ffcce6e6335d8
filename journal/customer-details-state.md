# The ledger's state for customer details and returns

## The problem

Rule version 4 must also serve customer payments, or they need another upgrade. The shelved design of 28f8c56 had them, but redefined rule version 2, and assumed that all banks upgrade together. A bank that runs a released program must go on reading its outcomes and entries, whatever another bank sends it.

## Options

| question | 28f8c56 | chosen | why |
|---|---|---|---|
| a payee's reason | 24 result codes with one name | any code of four characters, in the release and the record; the status stays `rejected_by_payee` | a released payer cannot decode a new code in a signed outcome, and the list was incomplete |
| the sum of returns | always in the record's encoding | only in the answer to a request with the new nonce byte | a payee's return would break the payer's queries |
| extras in an entry | always sent | removed for a session of wire version 2 | one return would stop a released bank's statements and feed. Clients compare entries between nodes and not with a hash, so a node can remove them |
| a payee without a key | refused by the payer's client | rejected by the ledger, after the lookup of the id | a refusal before sending hides that an earlier attempt was paid |
| a repeat with details of a version 1 record | a duplicate | a conflict | the payee never got those details |

Extras only for counterparties that have a details key was considered too. An entry would then depend on state, and storage, which derives most entries from their block, would have to keep them whole.

## Limits

A transfer can be returned only while it is in the id window, since its record holds the sum. A recall after that needs an ordinary transfer.
