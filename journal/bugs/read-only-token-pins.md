# The read-only token used up the bank's pins of the day

**Found by** a model that reviewed the gateway.

**How it showed.** After 65,536 statements with new time bounds under the read-only token, the full token got `pin_limit`.

**Cause.** Such a `GET` signs a pin, and the ledger has one quota per bank.

**Fix.** A gateway gives that token 8,192 distinct bounds per UTC day, a sixteenth of the quota.

**Rejected.** A reader that creates no pins could read no new period, or would get one that a clock error can change.

**Cost.** A reader with a new bound every second is refused after 2 hours. The count is per process, so 16 gateways or restarts in a day can still use up the quota.

**Tests.** `access::read_only_token_has_its_own_limit_of_time_bounds`, and the unit test in `read_only_pins.rs`.
