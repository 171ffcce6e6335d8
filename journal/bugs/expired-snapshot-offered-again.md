# A node fetched the same expired snapshot again and again

- **Found by:** seed 502990. A restored node was 879 blocks behind after 60 s.
- **Wrong guess:** short ranges under a small lane budget. A trace of the fetches showed ranges of 32 blocks that arrived in 40 ms, and between them pauses of 23 s without any fetch.
- **Cause:** Once f+1 peers have lacked a generation for 20 s, the fetcher asks for a later snapshot. It asked with the same least height, 1,024 below the peers', so they offered the one that they still held. The catch-up is paused during each such wait. The test of this case replaced the server, and so dropped its offer.
- **Fix:** After an expiry the least height is the peers' height at that time.
- **Remains:** The first expired snapshot still pauses the catch-up for 20 s.
- **Test:** `snapshot_whose_pages_have_expired_is_replaced_by_a_later_one`, which now keeps the server.
