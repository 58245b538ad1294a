# What the simulator allows, and why

A review found 18 places where the simulator let the product off, and three kinds of trouble that it
never caused. We removed each, or kept it for the reason that is given here.

## Removed

| It used to | Now |
| --- | --- |
| Call the operator for some stalls, by rules of its own | `Operator` comes only after a shard has been without two sound homes for 3 s, and only for a `Cause`: a case that the design names, or an open bug that has a test. Each is counted. Any other stall fails the seed. |
| Start the five seconds again for every shard after that | Only for the stories of that shard. All others are judged at the first five seconds. |
| Never lose a second disk in another rack | `TWO_DISKS_LOST` wipes or restores two homes at any moment. No answer may be old. |
| Count a node's loss against every shard that it ever had | Not against those that it has handed over and deleted. |
| Try two lost disks only in a calm cluster, and only wiped | As above. The calm case is still there too. |
| Give founders without marks no faults until they had met | Half of those runs have faults from the start. A missing mark counts as a lost disk. |
| Compare copies by their versions, and count an honest author's steps on disk | At the end, every saved step on each home's disk is compared with what was typed. |
| Let "not now" pass for as long as any fault lasted | In one run of eight, a rack stays cut off when all else is healed. After 5 s, two sound homes must answer. |
| Start dead witnesses in that check, before it demanded the answer. This came after the review, and a second reader found it. | It starts none. It never asked how long a witness had been dead, so it would have excused one that is never replaced. The suite's seeds do not need it, but a search can meet [the stall](../bugs/replication/a-rack-cut-off-just-after-a-witness-died.md). |
| Take a power cut for a restart | It is a reboot (R16). Runs have all three values of `restoresSnapshots`. |
| Never run short of memory | In a quarter of the runs idle stories are evicted at once, and `FULL_MEMORY` leaves a node little or none. |
| Paste three pages at most | One run in 100 pastes five to ten, which guests read while they are sealed. With `accept-page-after-gap.bug` planted, 10 of the first 17 such runs fail. |

Writes also fail once (`FAILED_FSYNC`), and clocks now differ from the start as well as jumping. A
snapshot with a reboot is restored at any moment.

## Kept

| It allows | Why that hides nothing that is promised |
| --- | --- |
| An old disk comes back *without* a reboot only if every node in the other racks remembers more. | Any of those can become its fellow home and be the only node that it reaches. If that one remembers nothing, this is [the reverted machine](../bugs/disks/a-machine-reverted-with-its-memory.md), which has its own test. |
| A snapshot stands beside a second old disk only if the third rack remembers more of one of them. | Otherwise this is [two snapshots](../bugs/disks/two-snapshots-give-old-text.md), which has its own test and a proof. |
| A run ends before `cluster recover` if two lost disks may have taken saved edits, sign-offs or pledges. | Promises 2 and 4 except that case. Up to then every answer is checked. |
| No further disk is lost until a node with an undetected old disk has met every node. | Until then it may be in sync with a disk that is lost, so the next loss would be the second. |
| A clone in dispute goes offline until its story's dead home is replaced. | It is [an open bug](../bugs/replication/clone-waits-for-the-third-home.md). It is counted, and must be saved 5 s later. |
| A laptop whose nodes are all dead is given an address, and a laptop with one server meets no dead node. | It knows of no machine that exists, so no protocol could help it (promise 3). It is counted. |
| Forgers' connections are reset at the heal. | The five seconds count from the last keystroke, and an offer in a stalled connection would be one. |
| The first comparison leaves out a former home, and a newcomer that joined after the heal and is still copying. | Neither answers for the shard. Later the former home must have deleted it, and the newcomer's disk is compared. |
| A lost disk counts as one copy until its shard has recovered. | Promise 1 says so. From then on two disks that exist must have each saved step. |
| A forger's first published content counts, whichever was sent first. | Any content may win, as long as only one is ever shown (promise 4). |
| A character that a clone typed and deleted may be missing. | A rebase leaves it out, and the text is the same. |
| A laptop may be refused for good if the reason is "revoked". | The run did revoke its token. Its edits must still be saved with the next one. |
| If a home of a story would have no witness of some pair left, the rack is cut off 6 s after the healing, and not at once. The story's read is then demanded as usual, unless both of the pair are dead for good. | With two nodes a rack [no protocol can answer](../bugs/replication/a-rack-cut-off-just-after-a-witness-died.md), so the check was wrong, and failed one seed in about 6,000. A witness that is never replaced still fails it. It asks the node's own list, so a node with three pairs gets no such wait. Such seeds count as open bugs, of which there may be one in 100. |
| If both witnesses of a node are gone for good, and so is a home or the replaced home of one of its shards, the operator starts one witness on an empty disk. | The design names [this wait](../../docs/maintain/design.md#outside-the-promises), and `WitnessesTest.twoHomesThatAreSuddenlyAlone…` demands it. Every answer is still checked, and those shards must match 5 s later. Under one seed in 100 may need it. |
| The operator also comes for two lost disks, for a reboot without witnesses beside a lost disk, and for five states of a move that `Operator.Cause` lists. | Each is a stated limit or an open bug. Together they may come in under a sixth of the seeds. Only `SimulationTest` applies that bound, so a search must read the counts that it prints. |
| One seed in 500, plus five, may wait for an address or a third home. | It is a bound on the two cases above, and waives no check. `SimulationTest` also bounds the calls of the operator. |

## Not simulated

Clocks run at one rate. A disk never lies about fsync. The simulator has no RocksDB, so damage that
only the store can see is left to `DataFolderTest`.
