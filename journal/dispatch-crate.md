# The dispatcher is a crate without I/O

**Problem.** The simulator imitates the client with three constants, and the real dispatcher was tested only against model nodes. Bugs of
resends and overload lie between the two. The dispatcher did no I/O, but it was private, held boxed callbacks, and imported the library's
configuration and errors, and so tokio and TLS. It was part of an import cycle of 22 files.

**Decision.** `dimora-dispatch` has the same rules and the same tests with the same limits. Inputs are `handle_*` with the time, and outputs are
`poll_effect` and `poll_deadline`.

| choice | alternative | why |
|---|---|---|
| An effect names its call by a `CallId`, and the library keeps the callbacks in a slab | callbacks inside, or a type parameter | A simulator gets plain data that it can print and order, with no generics |
| `DispatchError` has the six ways in which a submission ends | moving `ClientError` | Statements, cursors and signers are no concern of the dispatcher |
| `DispatchConfig` repeats eight fields of `ClientConfig` | nesting it | Programs set those fields directly. The defaults exist once |

The types that the rules share have moved to leaf modules. The largest cycle is now the four files of a connection: `session`, `connection`,
`handshake` and `forks`.

**Cost.** The testbed's own process, which holds the banks, the load generator and the checker, with 4 nodes, 200 banks and 8,000 signed requests/s
of one transfer each for 15 s, all on 4 cores of a busy shared host. Five alternating runs, with only this change on 2d7b256:

| | CPU per request, µs | p99, ms | generator's lateness at p99, ms |
|---|---|---|---|
| before | 30.2, 31.4, 29.8, 27.9, 26.1 | 167 to 401 | 9 to 24 |
| after | 28.0, 29.7, 27.5, 23.0, 29.8 | 180 to 442 | 13 to 43 |

The difference is within the noise, which hides a change of under about 10%.
