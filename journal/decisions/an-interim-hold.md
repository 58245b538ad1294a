# A correction that must wait sends a hold ahead

While the wire waits for an admin, the first correction of an older item gives every customer a hold with no words. Its revision is the last number that the item jumped over at the loss, so everything that waits outranks it.

## The problem

Customers keep the highest revision of an item. [A correction before `confirm`](../bugs/wire-scripts-and-backups/a-correction-before-confirm-stopped-nothing.md) may not be sent, since nobody knows who has bought it.
A hold in its place must outrank the wrong words, even lost ones, and lose to the correction.

## The options

Only the last was built.

| Option | Why not |
| --- | --- |
| Send the correction to those who are known to have had the item | The records may be old, and promise 32 allows no words before `confirm`. |
| The node signs a real hold first | One request would make two sign-offs, and the hold would stay if the correction were refused. |
| Each correction skips one revision, for a hold just below it | A pushed customer would skip a waiting update or an earlier correction in favour of that hold. |
| **One derived hold, at the top of the jump** | Chosen. No words that were signed since the loss are skipped, and nothing is stored. |

The hold is found from the ledger alone: walk down from the correction until a revision is not the next after what it replaced. So it never changes, and can still be fetched after `confirm`.

## What we had missed

- **An item on a shard that lost nothing did not jump**, though its words wait too. Words now jump for a loss in any shard, for as long as that is unconfirmed.
- **The cursor carries the waiting correction, and looks it up on each page.** The hold would have come with every page, and ended every long poll at once. A cursor now marks the entries whose ledger it has read.
  That mark also showed [another bug](../bugs/wire-scripts-and-backups/a-kill-waited-behind-words-for-confirm.md).

## On real nodes

The independent check's `rebuild` held at seed 7301, on six nodes and three busy cores, with 15 such holds. Its judge accepts one only if its revision lies between all that is older than the loss and all newer words.

## What it costs, and what is left

- A customer that never had the item gets one more hold to ignore. A pushed customer that was still owed older words skips those, and gets the correction.
- A correction from *before* the loss, which a customer had not yet fetched, has no free revision below it. It waits for `confirm` with no hold, as it would wait during any outage.
