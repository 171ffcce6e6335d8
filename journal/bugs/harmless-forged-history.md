# The simulator's forged history had stopped deceiving anybody

**Found by** a model that ran the planted bugs again after the key lease.

**How it showed.** 5,000 seeds missed the planted bug that signs a block on replies alone. Commit b6509b0 shows it at seed 182.

**Cause.** The fork differs from the true block in its view, which the state of rule version 3 covers. So its certificate no longer matched its
execution, and the node halted before its reply left.

**Fix.** The replies now certify a child of the fork.

**Not taken.** The first guess was a race with the true commit. A partition that hid that commit for 1 s changed nothing, and was dropped.

**Cost.** None. Only the simulator has this code.

**Test.** `planted-bugs/run.py reply_on_replies`. With that edit seed 65 fails.
