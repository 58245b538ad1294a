# A power cut that cost one disk needed an operator, if shards were moving

**Found by** the simulator, in 8 of its first 400 runs with [one failure at a time](../../decisions/one-failure-at-a-time.md). Every node had its witnesses. No real process has shown it, and nothing was lost.

## Two moves in a row

**How it showed.** In seven seeds, a cleared home stayed out of sync beside a sound one, while the third was lost.

**Cause.** A cleared home relies only on a source that it has seen complete (R18). It recorded that after a round with both other homes. But the next move begins as soon as the last is complete, often before that round, as when nodes are added in several racks.

**Fix.** A move is granted only while the two homes that stay are complete. So a complete home that hears of the very next move, in which the newest home stays, records that too.
Seed 827 then moved one slot twice, so that the newest home did not stay. A home therefore also records it when the home that was replaced hands over as a complete one.

The third home may never have heard of the first move. So we weakened the model's record in the same way first, and `read move wipe put_back witnesses may_stall` holds, with and without `deaf_newcomer`, in about 5.3 million states.
The model has no second move, so the step from one move to the next is by reasoning, as it was before.

**Test.** `WitnessesTest.norDoesOneAfterTwoMovesInARow` and `norDoesOneAfterTwoMovesOfOneSlot` each fail without their part.

## A grant that the newcomer had not heard of

**How it showed.** In seed 374 the power failed between ZooKeeper's grant and the newcomer's hearing of it.

**Cause.** A newcomer took witnesses outside its new set of homes only when it heard. Its one pair included the home that lost its disk, so it was never cleared, and could not count the former home as a source.

**Fix.** It takes them when it asks to join.

**Test.** `WitnessesTest.norDoesOneBeforeANewcomerHasHeardThatItMayJoin` fails without the fix.
