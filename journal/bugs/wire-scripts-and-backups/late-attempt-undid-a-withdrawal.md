# A hold that was sent twice let withdrawn words out

**How it showed.** In `CrossedSignOffsTest`, a random model that a reviewer wrote. A hold stalled on
one node, a colleague lifted another hold, and the first was sent again. The desk called the lift
withdrawn. Then the stalled attempt was saved, and customers got the lifted words.

**Cause.** A sign-off has the time of its earliest attempt, and a lift covers every hold from before
it. So saving an earlier attempt moved the hold to before the lift.

**Fix.** A lift covers a hold only if it came after the hold's *last* attempt. Another attempt can
now only stop more.

**Test.** `FeedTest.anEarlierAttemptAtAHoldThatIsSavedLateUndoesNoWithdrawal`.

**Cost.** None.
