# A node with a round trip of 7 s never joined

- **Found by:** a model that tested the fixes for slow links.
- **Symptom:** With 7 s on all links of one node, it did not vote within 100 s. Its connections closed as silent for 4 s or 10 s. At 5 s it joined.
- **Cause:** A packet trace showed working connections that TCP's initial window of ten packets held back. Ten keep-alives take 5 s, and the next one waits for the first acknowledgement. In the other direction the queued messages fill TLS records of 16 KiB, which can be read only when complete, and can need a second window. Both timeouts were constants.
- **Fix:** Each side measures a round trip in the handshake, and allows twice that if it exceeds the constant. The dialer takes the shorter of two steps, so a pause during one of them changes nothing.
- **Result:** With real packet delay the node votes after 59, 45 and 72 s at 7, 8 and 9 s, and no connection had closed 90 s later (one run each).
- **Cost:** Beyond a round trip of 2 s a dialer notices a partition later, after at most 20 s. The acceptor has one sample, so after a pause of over 5 s in the handshake it also allows up to 20 s for that connection. A hostile peer gains nothing, since it can send keep-alives.
- **Tests:** `peer_links::inbound_link_outlasts_a_silence_of_under_two_round_trips` and `outbound_link_outlasts_a_silence_of_under_two_round_trips` in `dimora-node`.
