# A folder that has never been used founds a cluster only for a week

A data folder in which no node has run counts as a founder's first only within a week of `init` or `restore`. Later it counts as a lost disk,
so the node copies its shards from the other homes, or waits for `cluster recover` if none has them.

## The problem

If all founders started with empty data where the rest of the cluster could not reach them, they founded a second cluster. It answered 404 for saved stories,
and called edits saved that the real one never got ([the bug](../bugs/membership/retired-founders-made-a-second-cluster.md)).
Such founders have the same files and get the same messages as at the first start. That entry ended with "only the date differs", and took it for a proof
that nothing could be done. But a first start nearly always follows `init` by minutes, and replacing every founder takes years.

Writing the test showed a likelier case than the listed one. The operator's folder keeps the `data` folders that `init` wrote, complete and empty.
An installation script that is run again copies those, and they founded a cluster just as well.

## The options

| Option | Verdict |
| --- | --- |
| An empty folder always needs an operator's word | It breaks every script that copies only the configuration, and leaves `init`'s own folders open. |
| The date is in the cluster's id, as a time-ordered UUID | No new setting, but `restore` cannot renew it. A spare site may be prepared a year before it is needed. |
| The date is in a file of its own | A script that copies the documented files would leave it out. |
| The date is in the data folder | An empty folder has none. |
| **The date is `foundedAt` in `node.json`** | Built. `restore` writes it again. A file without it counts as old, which costs a cluster that has run nothing. |

A clock that is over a week *behind* the date fails the test too, since a machine that has lost its time starts in 1970.
The decision is made once, at the folder's first start, and is stored as the existing fact that a disk was lost. So no format changed, and no rule of replication.

The cluster still greets retired founders' addresses. That is the only cure within the week, and it tells them to stop.

## What is left

Within the week the two cases need [a mark outside the data folder](a-first-start-is-spent.md).

## Tests

`RetiredFoundersTest` has the case that was an expected failure, with clocks 8 and 3,000 days on and 8 days back. It also has both kinds of folder, a reboot
while they wait, and a single lost disk after the week, which must need no operator. `FirstStartTest` runs `status` and `cluster recover` on real nodes.
