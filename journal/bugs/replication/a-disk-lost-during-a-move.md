# A disk that is lost during a move can need an operator

This is still open. It stops the shard until `cluster recover`, and we found no loss unless a second disk is gone.

**Found by** an audit of docs/design.md, which suspected a loss with one disk.

| Scene | What happens | Test |
| --- | --- | --- |
| D replaces C, dies before it votes, and is given up for E. B loses its disk. | "Not now". `recover` waits for C, and loses nothing. | `RecoverAfterTwoMovesTest` |
| The same, but B and D had saved an edit alone. D returns. | "Not now". `recover` gets the edit from D. | `InterruptedMovesTest.aShardThatGaveUpANewcomer…` |
| The same, and D never returns. | Both disks that had the edit are gone, so no rule can help. | |
| ZooKeeper loses its data, two homes take rival placements, and the third loses its disk. | "Not now" until `recover`. | `RareMovesTest.twoPlacementsWithOneNumber…` |

**The cause.** A placement names only the last home that was replaced. So E knows of D, which has only its own votes, and not of C, which has the rest.

**The fix that we did not build.** C and D together have all that their slot voted for, so they could count as one source. Placements would have to name every former home back to the last complete one,
which changes their form on disk, between nodes and in ZooKeeper. The model has no fifth node, so it could not check the rule, and earlier rules about given-up newcomers were wrong until it did.

**The test** is `RecoverAfterTwoMovesTest.oneLostDiskNeedsNoOperatorOnceEveryNodeIsBack`, which is expected to fail.

## A second look

Each scene above has two or more failures, and the simulator [now fails any seed in which one needs the operator](../../decisions/one-failure-at-a-time.md). We worked through two cheaper cures, and built neither.

| Cure | Why not |
| --- | --- |
| When D is given up, the slot first goes back to C, by the rule that the model has, and then on to E | C is usually the dead node that D was replacing. In the test it is cut off, so the shard would keep two homes until C is back. |
| A node that rejoins discards its old copy, so that it is a clean newcomer | It has that copy only because three homes have not confirmed that they hold it (R14). It may be the second copy of a saved edit. |
