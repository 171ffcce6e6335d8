# Batch commands

## Problem

A command held one action, and a registration had to execute before the next could be created, because it names the next bank id. Registering and funding 2,400 banks took 4,800 commands and 9,600 signatures, and left 2,400 updates in the cluster file, each with signatures to verify at every load.

## Options

| option | result |
|---|---|
| a file of many commands, each with its own signatures | no ledger change, but the cluster file still gets 2,400 updates, and a failure leaves half of the file executed |
| one action that is a list of actions | one signature per operator and one update. **It publishes every amount:** an update holds the signed command, and nodes give updates to any key |
| two commands, one for members and one for accounts | private, but not atomic, and the fundings could reach other banks that took those ids |
| **one action, whose account part is signed as a salted digest** | chosen |

The second was the first design. The leak showed while tracing what `cluster update` would store.

## What the choice forced

- The redacted form carries valid signatures. If the ledger took it as the command, one operator could use up the number without the fundings. It gets `not_permitted` and changes nothing, and `admin sign` refuses it, since the signer would not see the amounts.
- The salt is random, so two files made from one CSV have different digests. Without it, "every bank got 1,000,000.00" can be tested against the public digest.
- Postings go to the store at once and cannot be undone. So every command is planned on copies and then committed. Single actions take the same path, and the format 1 fixtures replay to their hashes through it.
- The directory was cloned per action, which is quadratic in a batch. It is now cloned once per command.
- The alias cache assumed that the list of banks only grows. A rejected batch breaks that, so it clears the cache.
- An action and an error are now recursive types. The decoder refuses the recursive tag before it recurses.
- A page of updates was bounded by count alone, and two large batches exceed a frame. It is now bounded in bytes too.

## Smaller decisions

- `Fund` has a released encoding that signatures cover, so a reference needs its own variant. A funding without one keeps its old digest.
- A suspension of debits is value 2 of the byte that was `is_suspended`, so old directories hash as before. It sets `is_suspended` too, so every limit on a suspended payer applies unchanged.
- Only the ledger knows the currencies in use, and `create` is offline. So the confirmation is in `submit`, and the signers see a mark on each currency that genesis did not have. Scripts of the released version must keep working, so without a terminal it is a warning.

## Result

With a release build and 13 local nodes on a shared host, 2,400 registrations and 2,400 fundings took 141 ms to create, 43 and 45 ms to sign, and 287 ms to submit.

`cluster show` then took 36, 38 and 50 ms, against 30, 31 and 31 ms for a file with the same number of banks at genesis. The files have 503 and 381 KB, and only the registered banks have member ids.

Of 67 ways in which people and spreadsheets save one sample file, 41 gave the same command, and 21 were refused with their cause, among them an unknown `Remarks` column and a `Total` row. The other five changed a name or a reference, which is signed as written and shown with its escapes. None changed an amount.
