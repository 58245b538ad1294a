# Delivery to customers

Nodes decide who gets each item, from the fields that were signed off and from all that a customer has ever bought. One deliverer follows the feed once for every customer
that has caught up, and a customer that falls behind reads it alone.

The turn, the order of posts and the cached records have since been replaced: see [permits](push-permits.md) and [purchases](fenced-purchases.md).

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

`bench delivery` first ran with three nodes, the deliverer and the customers on four cores of a machine whose load average was 230.
The last customer had a flash after 293 ms in the median and 436 ms at worst, against a target of 250 ms. The sign-off itself took 131 ms.
That miss was the machine's. With no change for speed, on four cores that ran nothing else, one run of 15 s with TLS had 135 ms in the median and 181 ms at worst.
The sign-off itself took 94 ms of that.

## A try at breaking it

Somebody who had not written it pushed to seven mock customers from three real nodes with TLS.

| Tried | Outcome |
| --- | --- |
| An item moves to another desk, language and subject, and is corrected, held, released and killed | Each former buyer got all four, and not the update. |
| An embargoed item is killed | Nobody heard of it. |
| New topics are loaded between an item and its kill | **The buyer of the broader topic never got the kill.** The sign-off now keeps its broader topics. |
| The deliverer is paused, a second sends 15 revisions, and the first wakes | **It sent revisions 1 and 2 again, and stopped there.** A customer that keeps the last post was left with corrected words. It now posts only within 3 s of asking for a turn that it got. |
| The first node is paused, then cut off, and another is killed | The next item came after 1.5 s, 0.1 s and 0.1 s. |
| A customer never answers for a minute | Nobody else waited. It then got every hold and kill, and no killed words. |
| 110 ninjs and 38 NewsML-G2 posts, with markup, `]]>` and U+FFFF in them | All passed IPTC's schemas, by validators other than the tests'. |

Reading showed one more fault. Nodes were asked in the order of `cluster.json`, so a silent first rack of ten would have cost each turn 10 s. The racks now alternate.
A pause between the check of the turn and the write can still send one old post, so customers must keep the highest version.

## Revisions in order

The [independent check](../runs/promise-checks.md#seed-4101-at-fbd07aaa) saw a customer get revision 2, and 13 s later revisions 1 and 2. The feed lists a revision while an earlier one is delayed in another lane.
The deliverer posted it, and remembered to leave the earlier one out. Its successor did not have that memory. `FeedLanesTest` now stages such a feed. That this run had one is inferred, and not read from its logs.

| Option | Why not |
| --- | --- |
| Save what each customer has had with its place | A deliverer can die between the post and the save. |
| Never post a revision that the ledger shows to be overtaken | This was my first thought. A customer who was down would miss a correction that an update had followed. And of two deliverers that overlap, one could skip what the other is retrying. |
| Hold a revision back until nothing is delayed | A kill would wait for another story's homes. |
| Post all earlier revisions that this deliverer has not posted | After each restart, yesterday's corrected words would go out again. |
| **The node puts before each revision the earlier ones that may have come out since the customer last had everything** | Chosen. Nothing but killed words is left out, so every deliverer posts the same sequence. |

The ledger is read for the entitlement anyway, so this costs no request. A takeover can now repeat an item's revision of the minute before.
It relies on the same bound as `cursor=recent`: a sign-off is filed within a minute of being taken. One that took longer, and was then also overtaken, is treated as before.

A second run of the check, from before the fix, did show it. The feed listed revisions 1 and 3, and 51 s later revision 2, a correction. One customer was never pushed that one, and two got it after revision 3.
