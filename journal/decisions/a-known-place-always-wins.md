# A customer's known place always wins

A deliverer never discards a customer's saved place in the feed, even if the customer's URL is newer than that place. So a URL that a restore or a rebuild has lost no longer costs its customer a kill.

## The problem

A deliverer discarded a place that was older than the record's URL, to spare a returning customer a backlog. But a URL that a rebuild has lost looks like one that was taken away.
Testers found four ways in which that cost a kill. We had patched the first two singly, and wrongly thought that enough.

## The options

| Option | Outcome |
| --- | --- |
| The node copies the saved place into a record that is known to be lost | Built first. It missed [a lost change](../bugs/wire-scripts-and-backups/a-lost-url-cost-a-kill.md), and [a place that only the deliverer had](../bugs/wire-scripts-and-backups/a-deliverer-discarded-the-last-copy-of-a-place.md). |
| It does so after any loss | Not built. `customer set` would race the deliverer's next save. |
| Nodes tell deliverers of losses | Not built. It changes the protocol. |
| The deliverer never discards a place | Chosen. It needs no knowledge of losses, and replaces the first. |

## What it costs

A customer whose URL was taken away on purpose gets all that it has missed when it has one again, as if its server had been down that long. To begin with the recent items it needs a new name.
