# Rotating a bank's key without a failed payment

`set-bank-key` ends the old key in one block, so requests in flight fail, and no gateway can switch at that instant.

| option | verdict |
|---|---|
| the old key lasts for a set time | admission and the cluster file would need ledger time, and a late gateway still fails |
| the first use of the new key ends the old | a bank's other gateways fail |
| **`add-bank-key`, then `set-bank-key`** | chosen; it costs a second command, and `set-bank-key` with a third key still ends both after a theft |

`set-bank-key` also cleared the range of unrecorded creation times, because no request under a former key can execute again. That is false for a key that was valid during the overlap, so the range stays in that case.

The directory's encoding is hashed, and must not change for released data. Second keys follow the banks only if the top bit of the bank count is set.

A PKCS #11 key is a small file and not a URI in `--key`, because the default paths of the token and the details secret derive from the key's path, and a URI invites a PIN on the command line.
