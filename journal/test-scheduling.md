# Scheduling the tests: one process per test, and one limit for clusters

`.ci/run` called `cargo test` with six threads, because dozens of clusters at once starve each other.
Cargo runs one test binary at a time, so that limit also applied to 255 simulations, and each binary's
longest test ran alone at its end. The suite took over 15 minutes on 32 cores.

One run of all 1,450 tests gave these sums of durations. Other work kept the host's load average at 60
to 140, so they are upper bounds.

| tests | count | sum, s | longest, s |
|---|---|---|---|
| `dimora::cli` | 194 | 1,496 | 161 |
| `dimora-node::node` | 84 | 416 | 93 |
| `dimora-testbed::testbed` | 8 | 65 | |
| simulations, with the watchdog's example | 258 | 1,352 | 160 |
| all others | 906 | 716 | 34 |

| option | result |
|---|---|
| `cargo test` with more threads | not tried: it has no limit per binary, and still runs the binaries in turn |
| nextest, six clusters at once | not run: the first three rows sum to 1,977 s, so at least 330 s |
| **nextest, ten clusters at once** | **260 s on that busy host, and every test passed** |

The group is chosen by test binary, so a new test of the command line or the node is limited without
a change to `.config/nextest.toml`. nextest cannot order by past durations, so the file names the long
modules in three priorities. A filter that no longer matches costs time, and skips no test.

## What a process per test changes

- The command line's tests reserve their ports with a listener, which already held across processes.
  The node's and the testbed's tests get theirs from the kernel.
- The testbed's tests take a mutex to run one cluster at a time, which has no effect across processes.
  They now require two of nextest's threads, so they still run alone on two cores.
- The statics of the fuzz tests and of the TLS provider are caches. No test depends on another's.
- The test of the bank's guide and the browser test of the status page both use the default ports. So
  the browser tests run after nextest, beside the doctests.

`cargo test --workspace -- --list` lists the same tests as nextest, plus the doctests.

## From a fresh copy

On 32 idle cores, one run of `.ci/run` with 1,531 tests passed in 404 s: 126 s to build the tests, 216 s to run them, and the
rest for installing tools, the doctests and the browser tests. Two tests take over two minutes each, so a higher limit on
clusters cannot gain much before they are split.
