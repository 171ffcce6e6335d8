# The refused submission

Commit 28f8c56 holds work that CI refused for one test: large ledgers, instant payments, positions, resumption, and a restructured core. The next commit
returns the tree to b6509b0, because the last round adds no feature and new code has always brought new bugs here. Its fixes for bugs that b6509b0
has too are taken one at a time, each with a test and an entry in `bugs/`. `git show 28f8c56:journal/open-findings.md` lists what it left open.
