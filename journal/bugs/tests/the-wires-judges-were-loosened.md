# The wire's judges were loosened

**Found by** an audit of [the changed tests](../../runs/changed-tests.md).

**How it showed.** `looksNew` and `bareStop` excused answers after a loss. With several loads, `FeedCheck` took a 410 before the kill was sent.

**Cause.** Each rule came after a failing run.

**Fix.** The first two [are narrower](../../runs/changed-tests.md#the-independent-checks-excuses), and `looksNew` is still looser than the first rule. `FeedCheck` leaves such a 410 to the story's own load.

**Test.** `judge-wire.js` and `NonTypingWorkloadCheckerTest`.
