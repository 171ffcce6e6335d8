# Review of the QUIC transport

One reader who had not written it went through `dimora-transport/src/quic/`, the node's `peers/`, and the parts of `quinn-proto` 0.11.19 that keep
state per packet or per stream. The question was whether a hostile peer, or anyone who can send UDP, can pin memory or crowd out the others.
The tests are in `tests/transport/quic_guards.rs` and `src/quic/sender/tests.rs`. Each has its control in the same function.

## Found and fixed

| finding | evidence | fix |
|---|---|---|
| **A ticket's first half was a route for the life of the TCP link.** It travels in clear, so whoever had seen one first packet could wake the core thread from any address, at the listener's 128,000 datagrams/s. The time was charged to the correct peer's bulk budget, and a debt there stops its batches | `replayed_ticket_wakes_the_receiver_only_a_few_times` failed | the listener matches the whole ticket, and passes each one 8 times |
| **Garbage under a peer's address was charged to that peer for ever.** By reading, a flood that keeps the debt below 500 ms stops the peer's batches while its votes and acknowledgements pass, so the link never falls back to TCP. The dialer's socket has the same weakness, and forged ICMP errors take the same path. It needs a forged source address and the dialer's port | `flood_under_the_address_of_either_end_closes_the_connection` failed: the connection was open after 200,000 datagrams | over 1,000 unauthenticated datagrams per second close the connection. The link uses TCP at once, and the next connection has a new port |
| **A sender that acknowledges nothing pins the receiver's memory.** quinn keeps a record of up to 1,000 pure acknowledgements behind *each* packet that needs one, such as `MAX_STREAMS`, and the sender can cause those. In the other direction, empty acknowledgements kept a link alive while its probes piled up | from reading; the growth was not measured, since it needs a modified QUIC stack. `receiver_closes_a_connection_whose_sender_acknowledges_nothing` checks the guard | either end closes the connection at 8,192 packets beyond the last acknowledged one |
| **The stated 8 MiB per connection left out the bookkeeping.** A stream can hold 2,048 fragments of one byte, at about 56 bytes each, which is 56 MiB for 512 streams | from reading | 256 streams, which is enough for a round trip of about 1 s; the page states the sum |
| The receiver dropped a connection without a log line | | it names the peer and the limit |

## Suspected and refuted

| suspicion | result |
|---|---|
| A peer sends its own ticket from another peer's address. The node then connects a second socket to that address, which takes the victim's datagrams | The packet goes to the victim's connected socket and never reaches the listener: `other_peer_cannot_take_over_the_address_of_a_connection` |
| A stranger's flood costs memory or disturbs established links | 633,400 long-header datagrams in 5 s went to one node of a local cluster of four (development build, busy host). Its memory stayed at 24 MiB, and its CPU rose from 15% to 31% of a core. It sent no answer, all 12 links stayed on QUIC, and all 12 transfers settled |
| Empty messages or streams keep the core thread in one loop | Each message takes a semaphore, which yields, and one pass ends at most 256 streams |
| A peer forces handshakes | It gets one ticket per keep-alive or TCP handshake |

## Left open

- A flood on the listener can keep a *new* QUIC connection from opening, and forged datagrams can close one. The link then uses TCP and raises `DimoraUdpBlocked`.
- A hostile peer that fetches blocks can hide the queue from the sender, by first delaying its acknowledgements. Only `catch_up_mib_per_s` then bounds what it takes of
  the uplink. The same holds over TCP. Not tried.
- The QUIC handshake signs on the core thread. With a key in a hardware module that blocks it for one signature per ticket, which the CPU budget does not see.
- Parity (`lossy-links.md`) was written after this review by the same reader, and has had no second one.

## The wire format page

It was compared with the encoders, type by type. The first two errors would have broken a client that was written from the page.

- `credit` and `stages` had each other's numbers. The Python client ignores both, so its test passed.
- `add bank key` had number 17, which is `set node bar`.
- It did not say that an update may follow an earlier one than the last, after reversible ones, nor how an era changes keys and revocations or replaces another.

`the_published_variant_numbers_match` now compares ten enums with the page. The Python client follows eras, and `python_client_follows_a_second_bank_key_and_two_eras`
pays from the genesis file after two resumptions. Its code for a replaced era, for commands inside an era and for omitted reversible updates has no test.
