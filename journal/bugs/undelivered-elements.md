# Elements of a message were accepted and not delivered

- **Found by:** a model that tested the gateway from its guide found three. `audit/message_elements.py` then sent one message for each of the 15,000 leaves of five schemas, and found 559 that were lost.
- **How it showed:** the sender got `ACSC` or `ACTC`, and the receiver's message lacked:
  - a JSON `reference` beside `details.RmtInf`, in pacs.008, camt.053 and camt.054; the reference and the reason code of a JSON return beside `details.RtrRsnInf`
  - every `RltdRmtInf` after the first, in the elements of camt.053 and camt.054
  - a `Case` or `RslvdCase` of the message or of an original group, and the group's reasons and identifier
  - a whole recall, if its `Undrlyg` had only a group and another `Undrlyg` followed
- **Wrong answers beside it:** `GrpCxlSts` and `CtrlData` were ignored. Of two addresses that named two members, the first won. A pacs.009 with neither debtor nor creditor arrived as a pacs.008.
- **Cause:** only a transaction's own elements were collected, and the other blocks were read and dropped. The export treated the reference as a copy of `RmtInf`, which holds only for XML input.
- **Fix:** a transaction inherits the case, reasons and status of its group and message, and a block that applies to no transaction is refused. The export adds the reference unless the details contain it. All addresses must agree.
- **Not delivered by design:** the envelope that `docs/messages.md` lists, and all of a pacs.002 but its status and first code. A resolution has room for one code, and a refusal of the rest would let the payment expire.
- **Tests:** `message_elements::*`. The audit needs the official schemas, which are not in the repository. It reports no lost element now.
