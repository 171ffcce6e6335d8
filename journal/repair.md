# Repair by comparing heights, not by retransmission

## Problem

Connections break, queues are bounded, nodes restart, and a hostile sender reaches only some peers.
I2 requires that what one correct node holds reaches all within about a round trip.

## Options (argued, not measured)

| option | cost |
|---|---|
| every node relays every proposal and certificate | 156 copies of each; a commit certificate is 11 KB, 500 times a second |
| reliable links with acknowledgements and replay buffers | pins memory for a dead peer, and does nothing against a hostile sender or a restart |
| **announce heights every 50 ms, fetch what stays missing** | 3,120 small messages/s in the cluster; a gap costs 50 to 125 ms plus a round trip |

## Choice

The last one, with one exception. Pulling would put the master's primary up to 280 ms behind the
backups (announcement, allowance, two hostile sources, round trip), which is over the watchdog's
250 ms margin. So certificates are *pushed* to the master's primary (L2).

The first design had one timer per subject. A hostile peer that claims a huge height would keep that
timer in back-off for ever and delay real repairs. Each peer's claim now has its own timer.

## The recovery floor

A node that has lost data waits until the cluster is two windows past the certificates of 2f+1 peers.
Taking the peers' *claimed* heights plus one window would halve the wait, but one false claim would
block the recovery for good, and just after a view change the claims are all zero. On an idle
cluster 1,024 heartbeats would take 17 minutes, so a recovering node asks its peers for an empty
batch every 10 ms. A hostile node can ask too; it gains nothing that its own lane does not give it.
