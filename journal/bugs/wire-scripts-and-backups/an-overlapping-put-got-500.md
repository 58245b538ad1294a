# A PUT that overlapped its own repeat got 500

A write now plans against a story without its own opening step.

**How it showed.** An independent tester found it. Two tries of an untagged first PUT went to two nodes at once, and one got 500 in 15 of 15 stories. It was never released.

**The cause.** The loser planned again, and its stamp then named its own author.

**The test.** `ReplacementTest.aTryThatItsTwinOvertakes…` and the next.
