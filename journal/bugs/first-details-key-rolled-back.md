# After a resumption every pacs.008 to a bank was rejected

**Found by** a model that tested the clients on real processes.

**How it showed.** A gateway had registered its bank's first details key after the base. It stayed ready, and payers got `AG03`.

**Cause.** The gateway registered the key once, and its keyring remembered it for good.

**Fix.** The gateway verifies its key at each change of the era, and every 10 s, since an idle client hears of no era. `--rotate` restores the secret file's newest key; before, it registered the first of several lost ones, which the bank had retired.

**Cost.** One ordered read per gateway every 10 s, which also keeps its connections open. A payment in the first second of the new era can still precede the registration.

**Tests.** `idle_gateway_registers_its_lost_first_key_again` and `rotation_restores_the_newest_of_several_lost_keys` in `resume::positions::details_keys`.
