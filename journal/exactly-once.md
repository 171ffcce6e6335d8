# How long to keep a transfer's key

## Problem

The key (payer, id) must pay once, and is forgotten after a window. The first rule was: keep a key for one window after the later of its creation and its execution, and refuse a transfer that was created before the window. Two other facts make that unsafe. Creation time is not a payment detail, so a bank that has lost its state retries with a new one. And any lane owner can order a signed request again whenever it likes.

Reading the rule as a hostile node gave three ways to pay twice. None was found by a test; the tests came after.

1. A transfer settles on day 0. The bank retries on day 6 with a new creation time and gets the first outcome. On day 8 the key is gone, the retry is only 2 days old, and a replay of it pays again.
2. The same with other details. The bank holds a receipt for `id_conflict`, and on day 8 the rejected transfer settles.
3. A bank's clock is a month ahead. It gets `unknown`, fixes the clock, and settles. A month later the first request is inside the window and the key is gone.

## Options

| option | why not |
|---|---|
| make the creation time a payment detail | a bank that lost its state gets `id_conflict` for its own payment; it also leaves case 2 |
| remember the digests of signed requests | a second index as large as the first |
| keep keys for two windows | closes 1 and 2 only for one retry, and doubles the index |
| **every ordered submission extends its key's retention** | chosen |

The invariant: a key is retained for as long as any ordered submission of it could still execute. A duplicate writes to the index only if its creation time is later than the first execution, so an ordinary resend costs no write. Case 3 needs a record without an outcome, which only carries the time. The price is that the index must let a newer record replace an older one; two-phase transfers need that anyway.

What remains: a retry that was never ordered is invisible to the ledger, so nothing can extend its key. Rule version 3 [closes that](bugs/held-retry.md) with a second window.

The same reading changed two other operations. A signed administration command uses up its number even when it fails, or a failed withdrawal could be replayed once there is cover. A payee's decision carries a creation time, or it could accept a later transfer that reuses the key.

## The record

The first idea was an 8-byte hash of all payment details. A payer can find two transfers with one such hash in about 2^32 steps, pay one cent, and get a receipt that says a million has settled. A 16-byte hash still falls to 2^64 steps. Payee, amount and currency take about 9 bytes as varints, and a status query needs them anyway. So they are stored in full, and the 8-byte hash covers only the reference and the two-phase flag.

## Checking it

A separate model keeps whole transfers and undoes a failed chain by copying itself. 20,000 random histories of up to 200 steps found no difference. Since that could mean a blind test, eight bugs were planted one at a time:

| planted bug | model | table tests that fail |
|---|---|---|
| a duplicate does not extend retention | caught | 1 |
| no record for a submission from the future | caught | 1 |
| the window ends 1 ms early | caught | 3 |
| an expired record counts until it is pruned | caught | 2 |
| a chain ignores its earlier members' debits | caught | 1 |
| a stale decision is accepted | caught | 1 |
| a third bank can accept | caught | 1 |
| a pending transfer's key is not kept past its expiry | caught | 0 |
