# Barring a node from leading

**The problem.** A primary can misbehave within the watchdog's tolerances, or be suspected for reasons outside the ledger. After a handover its turn comes again, and the operators had no means to prevent that.

| option | result |
|---|---|
| remove the node from the succession | Nodes execute the command at different times, and would disagree on a view's primary. That breaks safety |
| revoke its key | It costs one of the f faults, for a node that may vote correctly |
| **every node votes to leave its views** | The succession is unchanged. It costs one round of votes when the node's turn comes |

At most f nodes can be barred, so f+1 correct nodes can still lead. A node that is not voting ignores its bars, because they may have been lifted since.

`dimora status` asks for the bars with a query of its own. The status's encoding is shared with released clients, and a bar is no `Problem`, which would raise an alert for as long as it lasts.

**Not measured.** A correct node that has not executed the lifting of a bar votes against that node's view. Its vote cannot be withdrawn, so it counts toward the f+1 that the others follow in that view.
