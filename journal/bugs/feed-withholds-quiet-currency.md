# A feed withheld a settled credit, and looked current

**Found by** a model that tested the clients on real processes.

**How it showed.** A feed was briefly behind when a USD credit arrived. It listed 400 later EUR credits, and the USD credit only 3 s after those had ended.

**Cause.** The feed had missed the one update of that currency, and each later entry postponed its ordered read.

**Fix.** A missed update causes an ordered read. The poller also keeps the nodes' new counts of other currencies when it publishes one; by reading, f hostile nodes could otherwise have concealed a quiet currency behind a busy one.

**Cost.** One ordered read whenever a feed is 32 updates behind.

**Tests.** `feeds::feed_that_misses_updates_delivers_the_credit_of_a_quiet_currency` and `hostile_node_conceals_no_quiet_currency_behind_a_busy_one` in `dimora-client`.
