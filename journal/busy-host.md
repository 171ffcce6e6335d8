# Timing on a busy host

Scenarios at 40,000 requests/s ran on 20 cores while builds and tests used the other 12. That was a mistake: latency grew before any attack began, and
five of nine `replace-*` and `wait-*` files missed a limit, with waits of up to 9.5 s. They show nothing about the code either way, and the set has not run
on a quiet host. Raising the process priority did not help, because the kernel groups each terminal's processes. A fresh 32-core machine was no better:
its processors waited about as long as they ran, and the reference p99 was 7.1 to 17.9 s for 96ac404 and 0.4 to 4.3 s for 4a9512c, three runs each.

In a calmer period, with data in memory and one run each, 015fd1f against 96ac404:

| | p50, ms | p99, ms | cores | MiB per node |
|---|---|---|---|---|
| reference, 15 s | 221 against 226 | 271 against 261 | 12.3 against 12.5 | 209 against 131 |
| 348,000/s in requests of 100 | 65 against 42 | 129 against 63 | 16.2 against 14.5 | 315 against 248 |

Two node tests failed once on an idle host, and passed 12 of 12 times afterwards. By reading, each had a race in its setup, and now waits for its precondition.
One copied a snapshot into place before its checkpoint's certificate was on disk, which a start refuses by design. The other probably restarted the nodes before
all had pruned, so that the history came back and the search rightly succeeded.
