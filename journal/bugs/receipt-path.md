# `--receipt` lost a receipt, or refused a repeat

- **Found by:** a model that tested the clients.
- **How it showed:** `--receipt receipts/` paid and then failed. A repeat of `transfer accept` or `show` with the same path exited with 2.
- **Cause:** the check ignored a final slash. An earlier receipt was recognised by the id's text, which only a payment's has.
- **Fix:** a path that is a directory's, or cannot be examined, is refused before sending. The earlier receipt's request is decoded. An earlier output that was moved away meanwhile no longer fails the commit.
- **Cost:** none.
- **Test:** `receipts::receipt_path_is_checked_before_sending_and_serves_every_repeat`.
