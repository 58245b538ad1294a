# A slow reader kept everybody else from long texts

**Found by** a tester of [the fix for full stories](a-full-story-could-not-be-read.md), who had one reporter read a story of 72 MB slowly on each node.

**How it showed.** An editor got 503 for another story, of 41 MB, while that lasted. A backup was not held up.

**Cause.** A node sent one long text at a time, to whoever came first, for as long as they took.

**Fix.** It sends two, and only one to each user.

**Test.** `TextAnswersTest.oneSlowReaderKeepsNobodyElseOutButTwoDo`.

**Cost.** Two slow readers can keep two stories counted as borrowed, which leaves less for other large work.

**Left.** The second text still needs room: its story twice, beside the slow reader's. So with the default heap, one who slowly reads
a full story can still have others refused for stories of over about 100 MB. `LongReadsTest.aSlowReader…` was expected to fail, until
[a story was counted only once](../../decisions/heap-budget.md).

## A dead reader kept its place for two minutes

**How it showed.** A reviewer found it by reading, and a test on real sockets then showed it. A reader that vanished without closing its
connection kept its place for 120 s. Meanwhile its user got 503 for every long text on that node, and with two such readers everybody did.

**Fix.** Once anybody has been refused a long answer, a reader of one that takes nothing for 15 s is dropped.

**Test.** `PortLimitsTest.aDeadReaderGivesUpItsLongAnswerOnceSomebodyIsRefusedOne`.

**Cost.** A live reader that pauses for that long is dropped too. Its answer is then shorter than its `Content-Length`.
TCP reports progress in large steps, so a very slow reader looks paused. On loopback, one that took a steady 16 KB a second was dropped, and one
that took 64 KB a second was not.
