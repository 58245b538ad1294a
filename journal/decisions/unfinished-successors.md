# Nobody reaches a successor until it is finished

An order to archive marks its successor as unfinished, and nodes answer "not now" for that draft to everybody but the
command. A second order opens it, once its list, embargo and text are saved.

## The problem

Independent testers found saved words abandoned, a restricted story open, and embargoed words readable. All three lay between
the order and the last write: half a second with no fault, 12 s with a hung node, and for ever with a killed command.

## Options

They were compared by reasoning, and only the last was built.

| Option | Verdict |
| --- | --- |
| Renew the freeze | A timer again: a paused command still outlasts it, and the list still comes late. |
| Write the successor first, and order last | A killed command would leave the old story open, which is better. But a key can be saved between the last read and the order, so a closed state after the order is needed anyway, and now one before it too. |
| Nodes look for a last edit in the successor | No new order or format. But every decision needs that story loaded, and successors of 0.2.0 have no such edit. |
| **A mark among the orders** | Chosen. One lookup. A successor with no mark is finished, so old data needs no migration. |

The mark also names the last open story of the line. That story's list governs meanwhile, and a node refuses an order that names an
earlier one. So a command that wakes from a pause cannot close a successor that another has opened.

## What it costs

- Backup format 5 holds the mark, or a restore would open a half-written successor. `restore` names such an archiving.
- One more order for each archiving, and a round of gossip before each.
- After a command is killed between its two orders, nobody can write in the line until it is run again. Its items are still served and killed.
