# Evidence needs endorsements

## Problem

The ledger kept the first valid proof for a view. A primary could record its own resignation and stay, one
node could record any number of future views, and complaints that were stored for minutes made a handover
read as a replacement. A proof showed that a view could have ended, and never that it did for that reason.

## Options (argued, not measured)

| option | fault |
|---|---|
| require the complaints' clocks to be close | a correct node with a wrong clock then invalidates real evidence, and f nodes get a veto |
| put the cause in the view change | it changes a frozen message, and a node that joins f+1 votes has no cause |
| record only after the view has ended | the first submitter still chooses the cause |
| count f+1 submitters in the ledger | right in the ledger, but an exported file would not show it |
| **f+1 signed endorsements, kept in the evidence** | needs a tally per view in the state |

## Details that each closed a gap

- With f hostile nodes among the first f+1 voters, only one correct node may have seen 2f+1 complaints. So a
  node that joins endorses too, if its own complaint is live.
- That lets f nodes and one correct node with a bad link endorse complaints during a handover. So the ledger
  waits 1 s for a quorum, and then takes the cause with the most endorsements.
- A hostile endorser can attach stored complaints to a true cause. The ledger keeps each signer's newest, and
  drops those well behind the quorum's. Clocks only select here, and never invalidate.
- A plurality let four hostile complaints name the rule when five correct ones were split. That is now `mixed`.

## What remains

An endorsement covers the cause, not the complaints. Someone who holds true endorsements of `complaints` and
older complaints of that view can build a file that verifies with the older measurements. The ledger's own
record, which `watchdog export` takes from f+1 nodes, is not affected.
