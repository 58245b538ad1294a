# Changing what a customer buys

A request that gives or skips an item first reads the customers' records from their homes. If it cannot, it gives only the holds and kills that its node's stored copy owes, and the cursor carries the rest.

## The problem

Nodes went by a copy until they heard of a change. Beyond a cut, that gave unbought words and skipped bought ones for good. With 100 changes at once, 67 of 283 fetched items never got their kill.

## Options

| Option | Why not |
| --- | --- |
| A change waits for every node | No record could change while a rack is down. |
| A lease on the copy, which a change waits out | It saves a read, but is a timer, and is no more available. |
| Answer 503 without the records | Their homes could then stop every kill. |
| **Read them after the page's entries, and delay what cannot be judged** | Chosen. |

Any words that a node gives by the old record were thus filed, and out of embargo, before the change was saved. A second entry dates the old purchase's end after that.
If the node dies between the two, another ends the purchase within about 5 s, which gives too many corrections and loses none.

## Costs

- While two homes of the records are down, no customer gets words. Before, all did.
- One more quorum read for each page that has entries, and for each fetch. The records are parsed again only if they have changed.
- A change takes two entries.

## After a loss

An older item's hold or kill goes to every customer, but its lifting and its corrections do not: those have words, which nearly all have not bought.
So a customer that had the item only by a lost update stays on hold until an editor repeats that update.
We saw no fix for its corrections, until we [sent a hold in their place](the-wire-waits-for-an-admin.md).

## The first record

A node that knows of no record gives everything while it cannot read them, so that a cluster without records pays nothing. The very first record must therefore reach such a node some other way.

| Option | Why not |
| --- | --- |
| Always read the records | One dead triple would stop all words, in clusters that sell nothing by desk. |
| Wait for every node | No first record while a rack is down. |
| **First tell two homes of every shard that there are records** | Chosen. Any read of an item then brings the news. It costs a 503 for the first record while a triple is out. |
