# A payer could make the payee's XML violate its schema

**Found by** a model that sent ISO 20022 messages to a running cluster.

**How it showed.** JSON details with an array inside an array were accepted, and the payee's pacs.008 then held elements that its schema forbids.

**Cause.** The check of the details looked into one level of an array, and the writer into all.

**Fix.** An array in an array is refused.

**Tests.** `nested_array_and_a_huge_tree_are_refused_as_details`.
