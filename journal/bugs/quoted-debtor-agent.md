# A correct decision was refused for the agent that it quoted

**Found by** a model that sent ISO 20022 messages to a running cluster.

**How it showed.** A payee accepted a forwarded payment, and quoted its `DbtrAgt`, which was no member. The whole pacs.002 was refused, so the other payers'
instant payments in it expired.

**Cause.** `OrgnlTxRef/DbtrAgt` was read as the payer's address, although the payer writes it freely.

**Fix.** The payer comes from the delivered `MsgId` or from `InstdAgt`. A fault in one transaction refuses only that one, and a quotation that is too large to
pass on is left out.

**Cost.** A message that named the payer only by `DbtrAgt` must name it otherwise.

**Tests.** `nothing_that_an_answer_quotes_from_the_payer_makes_it_fail`.
