# After a loss, the wire waits for an admin

After a restore or a rebuild, customers get only holds and kills until an admin runs `quillhouse confirm`. From then on every customer gets each stop of an older item, and either its correction or a wordless hold.

## The problem

The cluster tried to notice what a loss had taken. It counted the customers' records in the orders, and marked the ledger if there were fewer. That left four listed bugs, each with a test that was expected to fail:

- [A lost first record](../bugs/wire-scripts-and-backups/a-stale-disk-gave-unbought-words.md) gave its customer every item.
- [A lost update, or a lost record,](../bugs/wire-scripts-and-backups/a-lost-update-hides-a-correction.md) kept a correction from a customer that had the wrong words.
- [A lost place](../bugs/wire-scripts-and-backups/a-place-that-nobody-remembers.md) kept a kill from a pushed customer.

A fifth was not listed: a restored cluster served words whose kill it had lost, from its first second.
In each case the cluster is byte for byte one in which nothing was lost. No better detector exists, so we deleted the detector.

## The options

| Option | Why not |
| --- | --- |
| Keep more evidence in the orders | They are on the same disks. Three nodes lose both together. |
| A user with no record gets nothing | It breaks every plain poller, and misses a lost change of a record and a lost kill. |
| Send older items' corrections to everybody | They have words, which most have not bought. |
| Begin a push with no place at the loss | It misses a kill that was still owed then, and posts years of words to a later new customer. |
| **Wait for a person, and then assume that anybody has any older item** | Chosen. It costs the wire's words from the loss until the command. |

## What was built

- The confirmation is one order, with the number of the loss. A later rebuild has a higher number, and a restored cluster starts with no orders. So nothing has to clear it.
- Waiting reuses the state of records that are out of reach: stops are given, words are `delayed`, and cursors and outboxes remember them.
- The hold that stands in for a correction is derived from the ledger whenever it is listed or fetched. Nothing is stored, so no format changed.
- A push with no saved place has two cursors in one string. One reads the whole feed for amendments of older items, beside the live one, so no new kill waits behind it.
- The command sends back a tag of what it showed, and gets 412 if a record or the loss has changed.
- The operator's folder has each customer's last `customer set`. If the cluster never had that record, the command proposes to put it back. If it had that and then another, it shows both and keeps the cluster's.

**Upgrading.** A cluster that had a loss under an earlier release has no such order, so it waits too. We weighed counting old losses as confirmed, which would spare it a pause.
But 0.3.0 withheld words from users with no record after a noticed loss, and that mark is no longer read. They would have got every item, with nobody asked.

## The oracle

`CustomersAfterLossesTest` plays sign-offs, purchases, polls and pushes through one to three losses, with the real feed, permits and outbox. A truthful admin repeats lost records, kills, holds and corrections, but no update.
It finds nothing in its 100 seeds. We then took out one part of the rule at a time, and counted the seeds that failed for the worst of its three customers.

| Taken out or changed | What a customer then did | Seeds of 100 |
| --- | --- | --: |
| The wait for an admin | Got words before the confirmation | 50 |
| Older items' stops go to everybody | Ended using stopped words | 6 |
| The hold in place of a correction | Ended using corrected words | 5 |
| Corrections go to everybody instead | Got unbought words | 16 |
| A repeated purchase ends at the repeat | Got unbought words | 13 |
| Only a buyer's delayed words give way to a hold | Caught up without a stop | 2 |
| The backlog of a push with no place | Ended using corrected words | 5 |
| That backlog has only stops | Ended using corrected words | 3 |

The oracle at first missed the last two, since it seldom lost a push customer's whole record. We added damaged records, and those two rows are from that version. It has no embargoes.

## What the proposed rule lacked

We found these three by reading, while we wrote the oracle.

- **A repeated `customer set` leaked.** It ended the restored purchase at the time of the repeat. So the customer counted as having had that desk until then, and got its corrections. A purchase that is replaced before the confirmation now counts as never in force.
- **A backlog of stops only** leaves a pushed customer using words whose correction came while its place was lost. So it has corrections too.
- **A hold waited behind delayed words** in the outbox of a customer that had not bought them, since only a buyer's words gave way.

## What it costs

- Every customer gets holds and kills of older items that it never had, for good. Those kills have their slug, headline and reason.
- A correction's hold has the correction's revision. So none stands in before the confirmation, or a buyer would keep the hold and ignore the correction. Until then a customer has neither, so to stop wrong words at once an editor must hold the item.
- A customer that got such a hold and then buys the desk stays on hold until the item's next revision.
- The scan of the feed for a push with no place was not measured on a long feed.
