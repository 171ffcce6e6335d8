# Batch commands

## Problem

A command held one action, and a registration had to execute before the next could be created, because it names the next
bank id. Registering and funding 2,400 banks took 4,800 commands and 9,600 signatures, and left 2,400 updates in the
cluster file. Two registrations that were prepared together had the same id, and the second used up its number in vain.

## Options

| option | result |
|---|---|
| a file of many commands, each with its own signatures | no ledger change, but the cluster file still gets 2,400 updates, and a failure leaves half of the file executed |
| one action that is a list of actions | one signature per operator and one update. **It publishes every amount:** an update holds the signed command, and nodes give updates to any key |
| two commands, one for members and one for accounts | private, but not atomic, and the fundings could reach other banks that took those ids |
| **one action, whose account part is signed as a salted digest** | chosen, as in commit 28f8c56 |

The redacted form carries valid signatures. If the ledger took it as the command, one operator could use up the number
without the fundings. So it gets `not_permitted`, and the command line reads no such file. Without the salt, "every bank
got 1,000,000.00" could be tested against the public digest.

## Ids of new banks

| option | result |
|---|---|
| `create` is given the earlier command files | needs no rule, but fails again if one is forgotten or rejected, or was written by another operator |
| a new action without an id | no batch could refer to its new banks, except by name |
| **the ledger raises the ids from the first new one on** | chosen. The cluster file's updates do the same, from the signed command alone |

An id in a command may therefore be another bank's in the directory. Descriptions take a new bank's name from the command,
and the gateway finds a branch's registration by its BIC.

The price of both changes: a bank's program of an earlier release stops at the first update with a batch or a raised id.
Withholding that update would hide every later key revocation from it.

## What the size forced

- Pages of updates were bounded by count, and two large batches exceed a frame. They are now bounded in bytes too.
- An operator's bytes cost 16 tokens each, for the signatures among them. A batch of 250 KB would have blocked that key
  at the node for a minute, so only the first 4 KiB now cost that much.
- The alias cache assumed that the list of banks only grows. A rejected batch breaks that, so it clears the cache.
- Head offices consent to branches by their signatures, and a command holds 32. A batch that needs more is rejected,
  since a lower threshold would let some consent for the others.

## Measurements

An optimized test build, with 13 nodes and the command on 4 cores of a shared host. One run each, with key files.

| batch | create | sign | submit | the next single command's submit |
|---|---|---|---|---|
| 2,400 registrations and 2,400 fundings | 192 ms | 58 and 54 ms | 1.07 s | 239 ms |
| 5,000 more of each | 498 ms | 140 and 101 ms | 2.07 s | 325 ms |

After the first, the cluster file had 517 KB, and `cluster show` took 49 ms.
