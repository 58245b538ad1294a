# The turn was neither exclusive nor tied to delivering

**How it showed.** A reviewer cut the deliverer off from its customer, and a kill waited until it was stopped by hand. With the standby cut off from the first node, both pushed, out of order.

**Cause.** Each node granted its own turn to whoever asked there, and asking was all that it took to keep it.

**Fix.** All nodes hear every deliverer, and rank them by ticket. One whose posts have reached nobody for 10 s draws a new ticket. A lone one is then still first.

**Test.** `TurnTicketTest`.
