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
