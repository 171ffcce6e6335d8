# A node that was installed by the guide lacked BBR

- **Found by** a model that ran the reference load with 3% of packet loss: without the kernel module `tcp_bbr` the load fell behind, with a p99 of 9 s.
- **Cause:** A stock host does not load the module, and the node may not. The guide only asked the operator to.
- **Fix:** The systemd unit has it loaded before the node starts. With BBR on the nodes alone, the p99 was 0.9 to 1.4 s in four runs.
- **What failed:** More stripes between the nodes, and more entry nodes per bank ([lossy links](../lossy-links.md#the-unit-loads-bbr-and-what-remains-without-it)). A node without the unit or in a container still needs the module on its host.
- **Cost:** None measured.
- **Test:** `systemd_unit_loads_bbr_before_the_node_starts` reads the unit. No test runs it under systemd.
