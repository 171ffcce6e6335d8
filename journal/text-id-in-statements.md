# Showing the payer its text id

A bank that sent `TP-1` saw only its version 5 UUID in statements, so reconciliation had to repeat the derivation.

| option | verdict |
|---|---|
| a map from UUID to text in the gateway | a second gateway, the command line and a new host lack it, and the gateway would need durable storage |
| the user passes a list of ids to match | that is the reconciliation that users asked to be spared |
| put the text in customer details | 464 bytes or more per transfer, and it fails for a payee without a details key |
| the text in clear in the transfer | rival banks' nodes and the payee would read ids that they now have to guess |
| **an encrypted note that entries copy** | chosen |

The note costs its length plus one byte in the request, and nothing in the id index or the history files, which derive an entry from its block. The entry hashes cover it. A UUID as id has no note.

It is outside the fingerprint, so a repeat of a payment from before the upgrade is still a duplicate. It has no tag, because the reader derives the id from the decrypted text and compares it. That also hides a note that was encrypted under another secret.

The CSV statement gains a last column. An option for it was rejected, since the banks that import CSV are those that need it.
