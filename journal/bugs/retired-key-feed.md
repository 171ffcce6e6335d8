# A waiting feed outlived its key

**Found** by a model that checked the manual's promises on real processes. A poll for new entries waits up to 2 s, and its key was checked only on arrival. So a retired key received one answer with credits that settled after `set-bank-key`.

**Fix.** Every query for a bank's or the operators' data checks its key again before it is answered (`banks/authorization.rs`). That covers reads that wait for the disk too. The test fails without the second check.
