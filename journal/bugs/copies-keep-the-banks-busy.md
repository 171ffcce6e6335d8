# After a short stall, copies keep the banks' own machine busy

- **Found by:** a model that ran 31 nodes on separate machines, while one machine played all banks (`../separate-machines.md`).
- **Symptom:** The cluster did not recover from a pause of 0.7 s. In the client's model, a bank whose machine is half used settles 55% of its requests 30 s after that pause. With 13 nodes it settles 74%.
- **Cause:** Each overdue sample goes to f+1 nodes. Those copies delay the bank's other requests, which become overdue in turn. The model recovers if the machine is a third used with 13 nodes, or a sixth with 31.
- **On one host:** 31 nodes on 7 busy cores at 300 requests/s recovered from that pause in both runs, once after a replacement. b6509b0 collapsed in both. The nodes were the limit there, and not the banks.
- **Fix:** None. Five variants of a back-off were measured then, and only one that delays resends by 3 s recovered, from the shorter of two pauses. It gives up the resend by 500 ms and the bound of 1.5 s behind hostile entry nodes.
- **Cost:** None, since nothing has changed.
- **Test:** `half_used_machine_recovers_from_a_short_stall_of_31_nodes`, which is expected to fail.
- **Later:** Fixed. Barriers and late pongs show the client that its own machine is full (`../send-window.md`), and the test passes.
