# A message paid the head office after its branch had registered

**Found by** a model that tested the gateway after a registration.

**How it showed.** The gateway had the branch's BIC cached as unregistered.

**Cause.** A missing name was trusted for longer than the request.

**Fix.** Each request that names an unregistered branch checks the directory once, with an ordered read.

**Cost.** In [payment-identity.md](../payment-identity.md).

**Tests.** `iso20022::bulks`.
