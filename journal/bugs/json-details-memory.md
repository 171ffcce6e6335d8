# One body of 8 MB took 1.1 GiB

**Found by** a model that sent ISO 20022 messages to a running cluster.

**How it showed.** A JSON transfer had details of many small objects.

**Cause.** The details were parsed into a tree before their size was checked.

**Fix.** They are taken as raw text, and refused above 64 KiB before the tree is built.

**Tests.** `nested_array_and_a_huge_tree_are_refused_as_details` checks the refusal, not the memory.
