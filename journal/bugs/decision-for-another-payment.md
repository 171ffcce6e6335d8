# A message whose identifiers disagreed acted on one of the payments

**Found by** a model that used the product by its manual.

**How it showed.** A pacs.002 had the UETR of one payment, and the `EndToEndId` and amount of another. It settled the first, and the answer called the second
`ACSC`. A return could go to the wrong bank in the same way.

**Cause.** The gateway took the first identifier that it found, and ignored the others.

**Fix.** Decisions, returns, recalls, answers and status requests compare all that they state with the original, in one function. See
[stated-originals.md](../stated-originals.md).

**Cost.** In [stated-originals.md](../stated-originals.md).

**Tests.** `every_stated_difference_refuses_every_kind_of_message`.
