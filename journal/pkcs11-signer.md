# Signing through PKCS #11

A bank's key had to be in a file, which a security review refuses. The signer comes from the shelved 28f8c56, and is tested against SoftHSM. No hardware module was measured.

| choice | consequence |
|---|---|
| a `*.pkcs11` file locates the key, and stands wherever a bank's or operator's `--key` does | no command has a further option. A URI would invite a PIN on the command line, and the default paths of the token and the details secret derive from the key's path. Node keys are not covered |
| the `cryptoki` crate loads the module at run time | the default build needs no module. The token must support Ed25519 |
| one session behind a mutex | signatures are serial, and the gateway needs at most one per millisecond and batch queue. A token that hangs blocks worker threads |
| the PIN is in a file, and is read at each login | it can be corrected without a restart |
| the details secret is a separate file | a token need not export or derive anything, but does not protect customer details. The secret is random then, and must be copied to the bank's other hosts |

After a failed signature the signer logs in again. `/ready` signs and needs no bearer token, so a wrong PIN file would let any caller lock the module. The signer therefore remembers a rejected PIN, and waits for the file to change. A new login compares the public key, since a label can name a replaced key.

A PKCS #11 test needs the module, so `cargo test` ignores it and CI runs it by name.
