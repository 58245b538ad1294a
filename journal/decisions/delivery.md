# Delivery to customers

Nodes decide who gets each item, from the fields that were signed off and from all that a customer has ever bought. One deliverer follows the feed once for every customer
that has caught up, and a customer that falls behind reads it alone.

## The problem

In a18607f3 every `wire` token got every item, and only by polling.

## Who could have had an item

Recording each delivery would cost a write for each poll. Instead a record keeps its earlier purchases, and a correction, hold or kill goes to whoever had bought any earlier
revision at any time since. A user with no record gets everything, so a first record must count that as an earlier purchase. If it always did, each new customer would get the corrections of all
older items. So a user's first poll without a record leaves a mark.

## Where the records live

| Place | Why not |
| --- | --- |
| A ledger that each poll reads | Its homes could then stop every kill, which the feed's spare lanes were built to prevent. |
| The map that nodes gossip | 200 records are about 60 KB, sent between all 870 pairs at each order, and no backup has them. |
| **A ledger that nodes cache, with its length in that map** | Chosen. The topics use it too. |

## The deliverer

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How is the feed read? | Once, into a list of recent pages | A poll for each customer. A cursor has its time in it, so no two would ever be the same, and a flash would cost 200 polls. |
| Two deliverers? | A turn in one node's memory. Losing it costs only repeats. | Both push. Every item would come twice, and old revisions after new ones. A lease in a ledger would add three statements a second for ever. |
| Where are the cursors? | One statement for all customers, at most every 5 s | One for each customer and item, which is 200 writes for a flash |
| What does a retry send? | The item, fetched again | The bytes of the first try. After an hour they may be killed words. |

## A flash to 200 customers

`bench delivery` has run once, with three nodes, the deliverer and the customers on four cores of a machine whose load average was 230.
The last customer had a flash after 293 ms in the median and 436 ms at worst, against a target of 250 ms. The sign-off itself took 131 ms.
It has yet to run on a quiet machine.
