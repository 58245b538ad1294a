# A restore never guesses a verdict

A request that is in the feed's log, and whose verdict a restore or a rebuild has lost, gets 410 and is in no list. If it was a hold or a kill, it is also filed again under a new id, above any lost revision.

## The problem

A request is filed before its ledger decides, and the verdict is then copied to the log. A backup or a surviving disk can have the request and neither copy.
The restore decided it again: words became a sign-off "in doubt", unless another had their place, and a stop was put after them. The independent check saw the results:

- [A refused update was listed, and a hold had a new revision](../bugs/wire-scripts-and-backups/a-restore-listed-a-refused-update.md) under its old id.
- [A kill came back without its slug](../bugs/wire-scripts-and-backups/a-restored-kill-lost-its-slug.md).

An id must never have two contents, since customers skip an id that they have seen.

## The options

| Option | Why not |
| --- | --- |
| Guess better | Two histories leave the same backup, and need different answers. |
| Drop the words, and keep the stop's revision | If the words had won, a customer has them under that revision, and may ignore the stop. |
| Drop both | It throws away a kill that the backup has. |
| The backup waits for each verdict | It does nothing for a rebuild, and makes `backup --follow` wait on a ledger's homes. |
| **Drop both, and repeat the stop under a new id** | Chosen. It is right whichever had won. |

The repeat is an ordinary request, with its own line in the log. We first meant to have the feed list it in the old request's place, which needs no write.
But a second loss would then have derived it again, with another revision. Its id is a hash of the old id and the loss's time, so two nodes that repair at once make one repeat.
It is filed before the 410 is recorded, so a node that dies in between drops no stop.

Dropped words may be out, and are now in no list. So `restore` prints their `uri`, and `confirm` shows up to 200 of them after either kind of loss.

## The oracle

`CutBackupTest` races each pair of update, correction, hold and kill at every write, with and without an embargo that has just ended. It cuts the ledger at any write and the log at any later one.
That makes 5,888 backups. Each is both restored and rebuilt, and compared with the cluster that was not lost.

| Rule | Findings after a restore | Findings after a rebuild |
| --- | --: | --: |
| Decide again, as before | 1,597 | 2,912 |
| Never guess | 0 | 0 |

Its cuts are prefixes, as a backup's are. A surviving disk need not have a prefix, which hid [one more guess](../bugs/wire-scripts-and-backups/a-rebuild-adopted-a-beaten-offer.md).

The rule deleted `refuseIfOvertaken`, `nextInDoubt`, and the order in which lost requests were decided.

## What it costs

- A request whose refusal was certain, because the winner's verdict survived, now gets 410 in place of 422.
- A hold that had been lifted is in force again, if only the lifting's verdict survived.
