# Sending and reading customer details

## The problem

A pacs.008 lost everything but its amount and 140 characters, so the payee could not tell which customer to credit. The nodes belong to rival banks, so the details cannot be stored in clear. [The ledger's side](customer-details-state.md) existed. The cipher and the canonical JSON come from the shelved 28f8c56, and the rest differs from it as follows.

## Where the secret comes from

HPKE is randomised and a gateway stores no payment, so a repeat is recognised by a content key that derives from a secret of the payer.

| option | what fails |
|---|---|
| derive everything from the signing key | after a key change every repeat is a conflict, and no old details open |
| a random file (28f8c56) | the gateway was documented as stateless. A second host, or a container with only the key mounted, lacks the file, and a container's restart loses it after the ledger has its key |
| **derive the file's first content from the signing key, and keep the file** | chosen. Any process with that key gets the same file, and the file outlasts the key. A thief of that key reads what was sealed to details key 1, so a rotation adds a random key |

## An outdated file

28f8c56 delivered such a credit with `details_key_missing`, and the feed's cursor moved on although another machine could read it. Now the feed fails while the file lacks the bank's *current* key. Only after `--rotate --force`, which states that the old key is lost, does it pass such entries. The gateway still starts, since most transfers need no key.

## Repeats

A payee without a key is not refused before sending, and the reference never goes out in clear. The ledger answers an outdated cached key or absence with `stale_details_key`, so the cache needs no expiry.

A repeat of a payment from before the upgrade has another fingerprint, and the ledger answers `id_conflict`. Before, it got `customers_unknown`. Sending the clear form again would disclose the reference of every true conflict, so the client reads the record and compares it itself, at one ordered read per conflict. It does not report `settled`, as 28f8c56 did for version 1 records: the payee never got these details.

The details include `InstrId` and addresses, so a resend that changes one is now a conflict where it was a duplicate. Omitting them would withhold them from the payee, and a second hash needs a change of the ledger.

## Reading

28f8c56 took one node's copy if it opened, with a query scheduler of its own. This uses the f+1 agreement of history pages, which costs f more copies and needs no second scheduler. Nodes prune at different heights, so an answer with gaps might never agree: a node refuses the whole page, and the client halves it.

The feed resolves all credits of a page together. One query per credit would allow one credit per round trip.

camt.053 has no element for some details, and a payer's values can violate its schema. 28f8c56 dropped both. `SplmtryData` now has the whole JSON. Statements of 69 entries, made of the public sample messages, each element of the maximal sample and randomly damaged copies of those, validated against camt.053.001.08 with lxml for both banks. The maximal sample as a whole, 22 kB of XML, exceeds the ledger's 4,096 bytes and is refused.

## Cost

100,000 pacs.008 transactions with two addresses and IBANs each, release builds, 4 nodes and the command on 4 cores of a host whose load average was 80 to 130. Each cell has three runs that alternated with the parent commit, in seconds.

| | parent | pages of 64 details | pages of 4 to 128 |
|---|---|---|---|
| import | 3.1 to 4.5 (six runs) | 13.5, 13.6, 15.7 | 14.6, 13.6, 14.1 |
| its processor time | 2.6 to 4.0 | 26 to 29 | 30 to 32 |
| the payee's camt.053 | 0.4 to 0.7 | 11.3, 12.4, 11.5 | 12.4, 11.0, 11.3 |
| the payee's feed | 0.6 to 0.7 | 9.9, 11.9, 10.2 | 10.7, 8.0, 9.5 |
| import of one transaction | 0.08 to 0.17 | 0.09 to 0.11 | 0.09 to 0.12 |
| a node's directory, MB | 5 | 98 | 98 |

Wrong guess: that a node's 200 queries/s per bank, 12,800 details/s in pages of 64, limited the reads. Pages of 128 gained nothing beyond the noise. The size stays adaptive because a fixed page could time out for ever on a slow link; no such link was tried. The rest is not profiled. A payment takes two HPKE seals and a read one opening, and fetching, opening and writing a page do not overlap. Not tried: one encapsulation per payee and request, which changes the format, and aws-lc's X25519.

The first `local start` with 2,400 banks took 25 s, against 9 s without their keys (one run each).
