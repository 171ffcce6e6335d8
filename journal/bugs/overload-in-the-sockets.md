# Under overload, requests waited unread, and got neither receipt nor refusal

**Found by** models that ran the cluster on separate machines. It was reproduced with four nodes on one core, at about four times their capacity, in requests of 100.

**How it showed.** Waits of 20 to 40 s. Clients closed silent connections and reported `no_quorum`, and nodes closed each other's bulk connections after 10 s of silence.

**Cause.** Three things fed each other.

- A session's turn was meant to end after 32 KiB, but only a whole buffered frame made it yield. With a backlog it read on until the runtime's budget ended, so a pass over the sessions took seconds. Receipts and outgoing batches share that thread.
- Unread requests are in no queue that admission sees, so their banks were not refused, and kept sending.
- A pong or a new connection reopened the client's window, which sent its whole backlog to a node that had just refused it.

**Fix.** Turns are counted across reads. A session that has waited over 250 ms for one is refused while its bank has a pending request. The client keeps its window for 10 s after a refusal.

| side by side on a busy host | longest wait | after the load |
|---|---|---|
| before, four runs | 20 to 30 s | recovers |
| **the fix**, two runs | 10.2 and 10.3 s, which is the client's timeout | recovers |
| not kept: also a thread for receipts and outgoing batches, two runs | 41 and 43 s | does not recover in 15 s: the sessions got less of the core, and no inner queue caused refusals |
| not kept: that thread, and a lower priority for the sessions, one run | 43 s | almost nothing settles |

**What remains.** With one transfer per request, the one thread that plays all banks was itself 3 to 6 s late, and waits reached 40 s with and without the fix. With that thread 10 s late, b6509b0 and the later code both reached 53 to 55 s, the end of the run.
The client's model shows one part of it: a machine that is offered three times what it can send settles a third of that, and spends the rest on copies and on requests that time out
(`overloaded_machine_settles_half_of_what_it_can_send`, expected to fail). A bank still learns of the overload only at its timeout.

**Cost.** A refusal closes the bank's window, which harmed banks beside hostile lanes until it needed two late turns (`full-lanes.md`).

**Tests.** `backlog_in_a_socket_is_refused_while_the_sessions_lack_processor_time`, and `pong_or_new_connection_sends_no_backlog_to_an_overloaded_node` in the client.

`../send-window.md` has the later fix of what remained, and that test passes.
