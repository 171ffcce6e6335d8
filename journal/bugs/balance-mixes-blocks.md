# A balance answer mixed two blocks

**Found by** a model that checked a record of all requests (`record`).

**Symptom.** `is_suspended` and `available` were from a later block than `height`.

**Cause.** They came from two concurrent ordered reads.

**Fix.** Both reads count if they are in one block. Otherwise they are repeated between two reads of the next command's number, until no command has executed in between.

**Rejected** (argued). Reading the flag before and after misses a suspension and a resumption in between. A new outcome would change the wire format.

**Cost.** Reads that fall into different blocks take three more round trips.

**Test.** `balances_and_suspension_are_of_one_block`.
