# The cost of a signature check

Signature checks are the largest item in the roofline, so the build settings were measured first.
`cargo run --release -p dimora-types --example signature_benchmark`, microseconds per signature,
Zipf 1.2 signers, best of five, on a host that was busy with builds:

| build | single | batch of 16 | batch of 256 | batch of 1,024 |
|---|---|---|---|---|
| default backend (AVX2), overflow checks everywhere | 49.5 | 24.3 | 17.0 | 14.1 |
| AVX-512 backend | 37.0 | 18.6 | 13.9 | 12.5 |
| and no overflow checks in dependencies | 30.5 | 17.5 | 11.7 | 10.3 |
| and thin LTO with one codegen unit | 29.9 | 16.7 | 11.5 | 10.2 |

curve25519-dalek compiles its AVX-512 code only when asked through a `cfg`, and then selects it at
run time, so the flag is safe on any x86-64 processor. Overflow checks stay on in our own crates.
LTO gains too little here to pay for its build time on two cores.

## A second verifier for banks' requests

The same signers, microseconds per signature, best of nine or five, on a nearly idle host with AVX-512:

| verifier | single | batch of 16 | 64 | 256 | 1,024 |
|---|---|---|---|---|---|
| curve25519-dalek with its AVX-512 flag, and cached keys | 29.2 | 11.4 | 11.5 | 7.9 | 9.3 |
| `commonware-cryptography-curve25519` 2026.10 | 14.7 | 7.7 | 3.9 | 3.5 | 2.2 |
| the same with its AVX-512 code disabled, on a busier host | 38.3 | 56.6 | 40.9 | 20.4 | 12.9 |

It finds AVX-512 at run time and needs no compiler flag, which `ed25519-simd` does. Without AVX-512 it is slower, so nodes then keep dalek.

It verifies only messages of the form "length, namespace, rest". Signing a longer message would have changed the interface of hardware signers, so a request with a
nonce has the first byte of its 32-byte digest set to zero instead, which reads as an empty namespace. The signature stays plain Ed25519, and either library can check it.
Requests of 96ac404 have no nonce and keep their bytes. A bank that omits the nonce costs what it did before.

The price is 55 more crates, and a library that calls itself alpha and does not build with its own next minor version. So it is pinned, and is in the node alone, not in the
banks' library. Tests compare it with ed25519-zebra on every flipped bit and on small-order and non-canonical points, and `verify ledger` does not use it.
