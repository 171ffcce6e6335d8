# Readers of 0.3.0 stop at a new query or guard (open)

**Found by** a model that tested the fixes of messages and branches on real processes, before their release.

**How it shows.** A bank's new program pays a branch that registered after the genesis, or sends a message that is compared with its payment's record. `ledger watch` of 0.3.0 never passes that block, and reports that the nodes
have sent invalid data. Its `ledger transfers` exits with 3, and its `verify receipt` calls the valid receipt of the payment invalid. The changelog said that programs of 0.3.0 keep working, and gave no order for these upgrades.

**Cause.** By the error's text, these commands decode each request and outcome. They do not know the [extra guards](copy-in-flight-during-registration.md), or the queries of guards and of many transfers.

**Why it stays.** The reader checks the bytes against the block's certified summary, so a node cannot convert them for it. The extra guards are what keeps a rewritten id from paying twice, and the query of many transfers
is what lets [a bulk decision arrive in time](bulk-decision-expires.md). The banks' own programs of 0.3.0 read no other bank's requests.

**Instead.** The upgrade has a step for it: the operators' and auditors' programs go before the banks'. That is no fix, and an old reader still blames the nodes.

**Test.** None, since it needs the released binary. The finder's script showed the stop in both of two runs, and passed without the trigger.
