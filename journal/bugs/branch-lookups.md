# All instant payments of a large message expired

**Found by** a model that sent ISO 20022 messages to a running cluster.

**How it showed.** The message named 3,000 branches' BICs.

**Cause.** Each BIC that was not in the directory had its own ordered read, one after the other.

**Fix.** One ordered check of the directory serves all names of a request.

**Tests.** `iso20022::bulks`.
