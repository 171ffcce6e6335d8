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
