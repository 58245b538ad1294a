# On slow disks, every PATCH of fields was refused

**Found by** an independent tester of [the fix that gave them turns](a-given-up-patch-undid-a-later-embargo.md), which had caused it.

**How it showed.** With 400 ms added to each fsync, five tries of five got 503.

**Cause.** A request of over 3 s counts as held up. It was judged again in its turn, so its own work counted against it.

**Fix.** Its age matters only when it first meets a value that it would replace, and only if it has no tag.

**Cost of the turns.** With 200 ms added to each fsync, the tester's PATCH took 2.2 s, and 0.25 s before.

**Tests.** `FieldWriteTest.oneWhoseNodeDiedInItsTurn…` fails without it.
