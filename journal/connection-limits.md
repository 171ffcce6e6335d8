# Limits on connections

## Problem

A node accepted 16,384 client connections and 4,096 handshakes. Each active bank keeps five connections,
so 24,000 banks in one region need more. The two limits together also exceed 20,000 open files, at which
the storage could fail to open a file and stop the node. Both follow from arithmetic, not from a failed run.

| option | verdict |
|---|---|
| a larger constant | makes the second problem worse |
| a setting | the default would still be wrong on some machines |
| **shares of the limit on open files** | three quarters for clients, at most 49,152, and a fifth for handshakes |

The first version derived only the clients' share. An independent reading showed that handshakes could then
take every remaining descriptor under a limit of about 16,500.

With 20,000 open files and 24,000 banks in one region at 10,000 transfers/s, an entry node peaked at 14,825 of
its 15,000 connections and refused none. Under a hard limit of about 4,096 too few descriptors remain for peers
and storage, and the node does not warn of that.

## A budget for all accepted sockets

At a hard limit of 160 open files, credit feeds made a node exit with `storage failed`. Clients had three
quarters of the limit and handshakes a fifth, which left 8 descriptors for storage, the runtimes, the peers
and 64 HTTP connections. Connections that were evicted or being refused were not counted at all, although
they stay open until their task runs again.

Closing every accepted socket whose descriptor number is near the limit was considered. It is exact, but
storage also holds low numbers, so clients could fill the rest before their own limit evicts anyone, and
peers would be locked out. The accept loops now take a permit before `accept`, and a connection holds it
until it closes. The permits exceed the sum of the limits on clients, handshakes and peers, so a newcomer
still gets in and evicts. At 65,536 open files every limit is as it was.
