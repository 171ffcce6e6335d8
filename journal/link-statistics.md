# The links' round trip, loss and congestion control

**Problem.** An operator could not see that a link loses packets, or runs without BBR. Only the kernel knows both.

| source | verdict |
|---|---|
| `getsockopt(TCP_INFO)` | It needs unsafe code. rustix and socket2 lack it, and tcp-info-sys needs libclang to build |
| **`sock_diag` over netlink, with netlink-packet-sock-diag** | Chosen. It needs no privilege, but the systemd unit must allow `AF_NETLINK` |
| the echoed announcements | They give a round trip that includes both nodes' queues, and no loss |

Each sending connection is sampled once per second. The loss is the retransmitted share of the segments, so spurious retransmissions count too. The figures are a query of
their own, since released clients decode the status and would refuse a new field. They were checked on loopback, and not on a link with loss.
