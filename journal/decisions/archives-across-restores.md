# Archives across backups and restores

A successor's id follows from its first text, only a line's latest story is open, and a restore repeats every archiving that the
operator's folder has recorded. To know that text before anybody is sent to the successor, `archive` first freezes the story.

## The problem

Five expected failures and one finding from reading the code had three causes.

- **One id could get two texts.** Ids were the lowest free number. After a restore, a repeated `archive` took the same id for
  another text. Corrections came back out of place, and once laptops returned whole stories, the text was there twice.
- **A backup had no cut.** It guessed from the look of an id which later archivings to keep, and missed those of `--again`.
- **An archiving died with its cluster,** so a restore opened a story that a court had banned.

Apart from those, `restore` kept a secret that might have been used, `--without` could drop an embargo, and a long text did not fit one user's share.

## The options for the id

Only the last was built. The others fell to a counterexample on paper.

| Option | Why not |
| --- | --- |
| A random id | Without the old folder, a repeated `archive` cannot find the successor that laptops return. |
| The hash of the text before the order | Typing goes on until the order arrives, so one id can still have two texts. |
| The same, with a second order if the text has changed | That was the plan. But browsers follow the first order at once, and what people type there would be archived a second later. In a busy story that is the usual case. |
| Freeze, read, write the successor, and then order | A command that stops before its order leaves an open copy that is tied to nothing, perhaps with the vandal's words. |
| **Freeze, read, order, record, write** | Chosen. It costs one more order, which is about three seconds while a node is down. |

A frozen story refuses edits as "not now". A command that stopped there first left it frozen until it was run again: see "Three later corrections".

The claim that two commands used to race for is gone, since different texts now have different stories. The loser's is closed
by the rule that only the latest is open. Both commands can report success, if one ends between the other's last look and its order.
The later one wins then, as `--again` would.

A replaced successor has no order of its own, and a backup must not give it one. My first version did. Two records made at
different times could then have pointed two successors at each other, leaving the line with no open story.

## The other rules

- **A backup reads the orders last,** copies both stories of each new one again, and repeats until none is new. A restore takes the later copy.
- **A record is a small backup file** with the line's orders and the successor's first edits, so there is no second format.
  A backup names the folder that it was made from, so the usual `restore FILE` needs no option.
- **`restore` always draws a new secret.** No check can show that a folder's nodes never ran elsewhere. The checks stay,
  because overwriting the secret would shut an operator out of a running cluster.
- **The later embargo goes on,** and the successor has an annotation for which the editor opens a card.
- **The user `(archive)` is exempt from the share of a story,** with an editor's token or higher. Its text has fitted one story already.

If the old folder is lost too, and the story had changed since the backup, laptops return the first successor as a story of its own.
Its words are in their places, but nothing ties it to the line's sign-offs.

## The oracle

`ArchivingOracleTest` runs the real steps of `archive`, `backup` and `restore` on stories in memory. Between any two steps it may type,
run another command, or stop this one. Each word is a new number, so it can judge by the text alone. It passed 400 seeds, and runs 40.
Its cluster has one view of the orders, so it says nothing about nodes that hear of them late.

Each rule was then taken out alone, by hand:

| Planted bug | Seeds of 40 that fail | First complaint |
| --- | --: | --- |
| The id does not depend on the text | 4 | A successor's words are doubled or out of place |
| A backup ignores later archivings | 9 | A story is tied to no line |
| A replaced successor stays open | 5 | A line has two open stories |
| No record is made | 18 | A story is open again after a restore |

## Three later corrections

**A second restore follows a trail.** The first restore now writes its folder's name beside the backup and into each earlier
folder, and a restore reads the archivings of every folder that those names lead to. It names each one that it cannot find.

| Option | Why not |
| --- | --- |
| `archive` copies each record into the earlier folders too | They are the ones that a disaster took, and `archive` would fail or be silent without them. |
| Refuse a second restore without `--old-dir` | It needs the same note to know that it is the second, and then stops a recovery for no reason. |
| Never delete the trail | An `archive` that was rehearsed on a trial restore would close the real story after the next disaster. So a backup deletes it. |

If the folder that `archive` was run from is lost with its cluster, no input of the restore differs from a run with no archiving.
That is the condition in promise 26, and holds for a first restore too.

**Receipt keys must include one of a known cluster.** A backup now names its maker's issuer. Comparing with the first cluster's id alone
was my first guess, and would have thrown away good keys after any restore without keys.

**A freeze ends after 30 seconds.** I first meant to have the command renew a lease, and the node refuse an order after a lapse.
That rests on clocks. Instead the command reads the story again after its order, which is final, and replaces the still empty
successor if the text has changed. So the freeze only spares people a second move. The oracle now also lets minutes pass between steps.
A command that is killed after its order still leaves the successor without its text until it is run again.
