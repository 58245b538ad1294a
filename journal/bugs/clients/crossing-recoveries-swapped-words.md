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

Each of these has a test that is expected to fail. Every attempt below made its test pass, unless it says otherwise,
and was undone.

| What happens | Test | What was tried, and why it failed |
| --- | --- | --- |
| Both copies are typed on, so neither is moved. | `recovery.test.ts` | Moving the user's own later words along. Those are the words that people are typing in: a colleague's "not" in "as not charged" stayed behind, and gave " not not at all guilty as charged". |
| Words that are typed on a copy while it is moved stay behind. | `mending.test.ts` | Moving the copy back, for the colleague's laptop to move its own. Typing at the edge of the passage hangs on the same characters. So a right "He is not guilty at all" became "He is guilty not at all" for good. |
| A restore in the middle of a crossing forgets an order. | `recovery-order.test.ts` | Noting each passage's two kept neighbours in its row. Laptops then moved words to and fro: see below. |
| A recovery is still unsent when lost edits come back. | `recovery-fuzz.test.ts` | The same, which did not cure it. The only laptop that may move the word never knew its neighbour. |
| Words that were typed unaware of each other come back in the other order. | `recovery-order.test.ts` | The same, which did not cure it. No laptop ever had both originals. Notes would have to carry the lost characters' parents, which was not tried. |
| A copy that is deleted while it is moved shows until its writer's laptop mends again. | `mending.test.ts` | Not tried. Only the deleter's laptop is left to act, and it would have to believe the writer's notes. A [false copy](a-false-copy-deleted-other-words.md) could then delete words in any story. A check of the copy's place failed there. |

One case is fixed: a laptop that had only the earlier words put its copy before what a colleague had typed on, if that
had been made again. It now goes past that user's copies too ("only the earlier words", in `recovery-order.test.ts` and
`CrossingRecoveriesTest`). These are the same random runs of that class, with several restores:

| Rule | Runs | Out of order, typed in turn | Out of order, typed unaware | Over 20 rounds of mending |
| --- | --: | --: | --: | --: |
| Before that fix | 12,001 | 2 | 155 | 0 |
| With it | 12,001 | 3 | 149 | 0 |
| With a wider form of it, and neighbours in rows | 11,500 | 9 | 163 | 12 |
| The same, only for passages without copies | 12,001 | 8 | 152 | 1 |

The random tests check order only if the lost edits were typed in turn, and if each restore came after
the last was mended. Otherwise they check that each letter is there once. Even with one restore and edits
in turn, 5 of 64,000 further runs ended out of order, so those tests pass for their seeds and prove no more.

A reviewer weighed undoing the mending, and kept it. Its new failures need an edit to the very words in the
second in which they are wrong. Without it, every crossing that swaps words does so for good. Java and
TypeScript gave the same text in each of 11,882 random recoveries and mendings.
