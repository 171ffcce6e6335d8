# A flood of connections evicted `status` callers

**Found by** a model that read the code, in an earlier round.

**Symptom.** 256 connections under unregistered keys closed every other observer's connection. A flood did the same to handshakes.

**Cause.** Both pools evicted the oldest connection of all.

**Fix.** They evict the oldest of the source address that has the most; an IPv6 source is its /64 network. A flood from the
observer's own address, or from more addresses than the pool has connections, still evicts it.

**No policy fixes the rest.** An observer shows an unregistered key and an address, and so does each connection of such a flood. A node therefore evicts both with the same
probability, in any order of eviction, and refusing new connections instead lets idle ones lock the observer out. Only a list of permitted addresses tells them apart, and a firewall has that.
Established connections of peers and registered keys are in other pools (`flood_from_more_addresses_than_slots_evicts_no_other_source`, expected to fail).

**An attempt that failed.** Among sources with equally many connections, those that had sent a request were evicted last. That passed the test above. On a running node, with 600 connections from
600 loopback addresses, an established observer then survived, where it had been evicted before. But once each of those connections had sent one ping, every new observer was evicted before its first request:
0 of 20 were served, against 20 of 20 without the change. `status` always opens a new connection, so the change was dropped.

**Related.** A fault run had also reported 197 connections as dropped by gateways. The audit reused connections that the gateway had closed
after 75 idle seconds: 19 of 20 such calls failed in an experiment, and none once it checked for their end. That run was not repeated.

**Test.** `flood_of_unregistered_keys_evicts_no_observer_at_another_address`.

**Cost.** Each eviction counts the connections by source; that time was not measured.
