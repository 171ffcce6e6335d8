# A rewritten id paid twice if its first copy was in flight while a branch registered

**Found by** the model that wrote the fix in [released-repeat-to-branch.md](released-repeat-to-branch.md), by reading.

**How it shows.** `0042` goes to a branch's BIC, which names the head office, and a node holds it back. The branch registers, and `42` pays it. Then `0042`
pays the head office.

**Cause.** A transfer had two slots for guards. The second copy wrote the branch's, and only read the head office's.

**Fix.** A transfer has two extra slots, so a payment to a branch checks and writes all four guards in one step. The read before it is gone.

**Dropped.** One guard of each bank: a rewritten date would then pay twice without any race. A second copy in the same request that writes the other guards:
it doubles the items, and does not work for a reservation. A rejected transfer that writes them: the held copy would read as "neither has moved money".

**Cost.** Such a payment has up to 49 more bytes and two more records, and saves an ordered read. Programs of 0.3.0 cannot decode its receipt.

**Test.** `first_copy_that_arrives_after_the_registration_and_a_rewritten_copy_pays_nothing`.
