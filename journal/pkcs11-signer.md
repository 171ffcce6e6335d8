# Signing through PKCS #11

A bank's key had to lie in a file. This entry was written afterwards by a second reader, from the code and from runs against SoftHSM 2.6.1.
No record exists of other designs having been tried.

## The design

| choice | consequence |
|---|---|
| a `*.pkcs11` file locates the key, and stands wherever a bank's or operator's `--key` does | no command has a further option. Node keys are not covered |
| the `cryptoki` crate, `CKM_EDDSA` | the token must support Ed25519 |
| one session behind a mutex, called on the task that signs | signatures are serial. The gateway signs at most one request per millisecond for single transfers. A token that hangs blocks worker threads (read, not run) |
| the PIN is in a file, and is read at each login | it can be corrected without a restart. Its mode is not checked |
| the details secret is a separate file | a token need not export or derive anything, but customer details are not protected by it |

`transfer send` on 4 local nodes took 0.34, 0.19 and 0.12 s with the token, and 0.17, 0.11 and 0.09 s with a key file, on a busy host. No hardware module was measured.

## Found in review

After a failed signature the signer logs in again at the next one. With a PIN file that no longer matched, four calls of `/ready` made three failed logins,
and `/ready` needs no token. A real token locks after a few. The signer now remembers a rejected PIN and waits for the file to change.
Never logging in again would also have prevented it, but would need a restart after each interruption of the token.

A new login also found the key by its label alone, so a replaced key would have signed under the old public key (read, not run). The public key is now compared.
