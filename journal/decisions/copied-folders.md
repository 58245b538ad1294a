# Copied data folders

A node tells a copy of its data folder from the original by inode numbers and change times, and a
copy catches up with *both* other homes before it votes or answers (R16). Snapshots of a whole
device cannot be seen that way, so [a node also waits after a reboot](../bugs/disks/a-restored-snapshot-gave-old-text.md).
Below, "the setting" is `restoresSnapshots` at `live`, which treats every start so.

## The problem

B is down, and A and C save "not guilty". A goes down, C's folder is restored from a `cp -a`, and B
returns. On three real nodes at 4b94e7e, B and C answered 200 with "guilty". We had listed this case
as outside the promises, with "nothing is lost". But a script that then repeats its `put` leaves the
story reading "not not guilty" for good. `CopiedFolderTest` stages the stale read.

No protocol can close it. To B and C this looks the same as a power cut of all three racks, after
which two return, and then they must serve. Only waiting, or evidence from outside the folder's
bytes, tells the two apart.

## The options

| Option | Verdict |
| --- | --- |
| Peers remember how far each disk had got | We had that, and keep it. Here only A knew. |
| ZooKeeper remembers | Reasoned: its members share those racks and disks, and it would be on the path of a restart. |
| Every start waits for both other homes | Safe in [the model](model.md). But 290 of 1,000 simulated runs then need an operator, against none, and two racks cannot serve after a blackout. It is the setting `restoresSnapshots`. |
| A counter kept outside the folder | Reasoned: the folder holds all that a node writes, and a machine's snapshot would restore the counter too. |
| **A *seal*: the folder records the inode number and ctime of one of its files** | No copying tool can set a ctime. An ordinary restart waits for nobody. |

With all racks up the wait costs nothing that we could measure. From reading the disk to having
caught up took a median of 97 ms with the setting off and 98 ms with it on (seven restarts each,
alternating, three nodes, a busy machine; all between 43 and 180 ms).

## What the first seal missed

The first (609bd5a) sealed the folder's lock file, and remembered only in memory that the folder was
a copy.

| Case | Now |
| --- | --- |
| rsync restores in place, and skips the unchanged lock and seal | Each start makes a new seal. For a backup from the same incarnation, a log whose mtime is not its ctime has been put back. |
| Only `store/` or `zookeeper/` is restored | Each has a seal of its own. |
| The original is moved back after its copy has run | Both other homes remember the copy's incarnation: [stale-words.md](stale-words.md). |
| A crash while the seal is renewed looks like a copy | The seal names a new anchor file, and the old one goes last. |
| One shard that cannot catch up keeps the whole folder a copy at its next restart | That it is a copy is written down for each shard, and the folder is sealed again at once. |

What still passes for the original is a device snapshot, and a tool that rewrites only the changed
logs in place without setting their times. Both are still caught if a peer remembers that the disk
had got further.

## Wrong turns

- At first a copy ignored what peers remembered of its disk, since it catches up with both homes
  anyway (cae3dde). But two restored folders then went ahead without what only they had, even when
  the third home knew that both were old. Now it ignores them only once a shard has caught up.
- A copy may rely on other copies, or a cluster that was moved to new disks could never start. The
  model showed that it must then reach both homes at one time: otherwise it can add B's report from
  before a move to A's from after A was restored too (8ec571d).
- We meant the ZooKeeper member in a copied folder to count as empty. But three copies would then
  all be allowed to vote at once, and the two that lag could elect each other. So it keeps its log,
  and waits to hear both others.

## Must a new cluster wait for its third rack?

Yes, if its folders were copied from `init` to their machines. Suppose A and C ran and saved, B
never started, and C's machine is then set up again from the same files. B and C now look exactly
like a new cluster whose A is late. So the operator, who knows, says so with
`cluster recover --trust-copy`. A cluster that runs where `init` wrote it starts with any two racks,
as before.

## What stays

We could not remove the file `zookeeper.told`, in which each node keeps the latest ZooKeeper
transaction that it has heard of. It is the only thing that finds out a member whose seal is intact.
What peers remember of a disk cannot replace it, since that counts only writes to stories.

A copy, like a wiped disk, needs an operator if ZooKeeper has also lost its data and given one move
to two nodes. We see no way round that: the lost disk may have pledged under either placement, and
the two survivors can hold different pledges for one id.
