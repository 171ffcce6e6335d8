# Statements lacked all earlier text ids after a change of the signing key

**Found by** a model that tested the clients on real processes.

**How it showed.** A bank that used no customer details changed its key as the guide says. `text_id` was absent from its earlier debits, without a message.

**Cause.** Without a secret file, the notes' secret was derived from the current signing key, and a note that did not decrypt was dropped.

**Fix.** The first note creates the secret file. Every form of a statement marks an entry whose note does not decrypt.

**Cost.** One write of the file per machine. In a read-only directory the payment goes on without it, and only a gateway logs that.

**Tests.** `customer_details::text_ids_outlast_a_new_signing_key_and_a_missing_secret_is_reported`.
