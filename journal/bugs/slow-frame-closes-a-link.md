# A peer's link closed while a large message arrived

- **Found by:** a model, on real nodes with a link of 6 kB/s.
- **Symptom:** The link closed as silent whenever one message took over 10 s, although bytes flowed. Such a message never arrived.
- **Cause:** Only a complete frame reset the silence timer.
- **Fix:** Every read that returns bytes resets it.
- **Cost:** None measured. A hostile peer gains nothing, since it can send keep-alives.
- **Limit:** TLS returns only whole records of up to 16 KiB, so a link below about 1.7 kB/s still closes.
- **Test:** `peer_links::inbound_link_is_not_silent_while_a_frame_arrives` in `dimora-node`, at 8 kB/s.
