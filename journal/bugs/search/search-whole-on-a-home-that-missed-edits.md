# The desk called a list whole on a home that had missed a story

A home now covers a shard only if a round of anti-entropy with another complete home began within the
promised 3 s, and the index has all that was written by its end. Being in sync is no longer enough.

- **How it showed.** A story was saved while one home was paused. A second home lost its disk and the
  third died. The story's text got 503, but the list lacked it with `partial: false`. In the
  [check of the promises](../../runs/promise-checks.md), a home also gave whole answers that were 9 and 12 s
  old, a second after its cut had healed.
- **Cause.** A home stays in sync through a pause or a cut. `LocalSearch` asked only for that, and
  for any other home to be in reach. And `ScatterGather` put the stories of a home that did not cover
  a shard into a whole answer, so it could find words that had been deleted.
- **Fix.** `RecentRounds` keeps the times of a shard's last rounds, and `LocalSearch` asks for one
  that is late enough. It waits up to 1.5 s for it. What a home finds in a shard that it does not
  cover is used only if no home covers that shard.
- **Rejected.** Asking for any round on the present connection cures the first case. But a paused
  node wakes with its connections intact.
- **A hole in the first fix.** The check, with seed 2103, got a whole list that lacked a story from
  9 s before. A wiped home, once in sync, counted a round from while it was still copying, and so did
  not wait for its index. A shard now forgets its rounds whenever its state changes
  (`CaughtUpTest.aRefilledHomeNamesNoTimeAtWhichItStillLackedASavedStory`).
- **Tests.** `WholeSearchTest.aHomeThatMissedAStoryAndCanAskOnlyAnEmptyOneSaysPartial`,
  `CaughtUpTest` and `ScatterGatherTest`.
- **Cost.** When rounds fall over a second behind on all of a shard's homes, as on a starved machine,
  answers are slower or say `partial`. They used to be old and not say so.
