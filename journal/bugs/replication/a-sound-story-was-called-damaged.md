# A sound story was called damaged

Sealing now goes by what the history grew by, and a digest is checked whatever the tail weighs.

**How it showed.** An independent tester sent backlogs with one edit for each key, and then pasted 17 million characters.
At the next backup all three homes called the story damaged.

**Cause.** Each backlog's page put off sealing by its weight as offered, 13 times what the history grew by. So the pastes
stayed in the tail, and `PackedStories` took a tail that was too heavy to decode for damage.

**Tests.** `RoundTripTest.keysThatAHistoryJoinsDoNotPutOffSealing` and `aTailOfAnyWeightMatchesItsDigest`.
