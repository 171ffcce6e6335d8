# A pacs.028 waited `wait_s` once for each 256 transactions

**Found by** a model that sent ISO 20022 messages to a running cluster.

**How it showed.** A request for many pending payments took a multiple of its `wait_s`.

**Cause.** Each transaction started its own wait when its turn came.

**Fix.** The request has one deadline.

**Tests.** `iso20022::bulks`.
