# Two recoveries at the same moment swapped colleagues' words

**How it showed.** Ben's " not" and Ana's " guilty" were lost in a restore. Both laptops made them again
within one round trip, and the story said " guilty not" for good.

**Cause.** The two copies were concurrent inserts into one gap, which go by their authors' names. Each
laptop had forgotten the old order by the time that it saw the other's.

**Fix.** A recovery notes the order of the lost characters. Once it is saved, its laptop reads the story
afresh, so of two that crossed the later one sees both. A `Mending` then moves that user's copies into
the noted order. A laptop goes only by its own user's notes, and moves nothing past the text by which it
placed its copies.

**Test.** "keep their order" in `recovery.test.ts`, "the later of two" in `restored-cluster.test.ts`, and
`RecoveryTest.theLaterOfTwoRecoveriesThatCrossedPutsTheWordsInOrder`. `recovery-fuzz.test.ts` and
`CrossingRecoveriesTest` cross the recoveries of five laptops of three users, over one or more restores.

**Cost.** A new kind of note. A recovery builds the story twice, and is followed by one more catch-up.
Each catch-up of a story that the user has recovered compares all her copies. A mending reloads the page.
A recovery of 8,000 edits in two million characters took 3.4 s in Node.js, against 1.8 s before (one run
each, on a busy machine).

| Also considered | Why not |
| --- | --- |
| Positions that follow from the lost ones, with no mending | Two users' concurrent runs in one gap never interleave (R1), so no choice of parents gives Ana, Ben, Ana. |
| One recovery at a time | Nodes have no lock, and a laptop that held one could be away for days. |
| Notes that name a passage's two neighbours | Tried. A neighbour can itself be lost or moved, and 1 random run in 90 ended out of order. |

**Still open.** The wrong order is shown, marked, until the mending is saved. That is normally under a
second, and longer if the laptop is cut off just then.

A copy that somebody has typed beside is not moved, since those words would stay behind. If that is so of
both copies, they stay swapped: "both typed on", in `recovery.test.ts`, is expected to fail. Moving the
user's own later words along was not tried.

The random tests check order only if the lost edits were typed in turn, and if each restore came after
the last was mended. Otherwise they check that each letter is there once. Words that were typed unaware of
each other can come back in the other order, and a restore in the middle of a crossing can forget an order.
So can a recovery that is made again before it is sent, after the lost edits around it have come back.
