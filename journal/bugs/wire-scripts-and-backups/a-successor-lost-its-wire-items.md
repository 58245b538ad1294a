# A story that was archived twice lost its wire items

A story's origin is now followed to the end of its line, so it does not matter which node took the order.

**How it showed.** A tester of the operator's tools archived a released story while one node was down, and archived its successor while
that node was cut off. After the heal the third story had no sign-offs, and a kill of the release got 422.

**Cause.** The node that was cut off knew nothing of the first archiving, and recorded the second story as the origin of the third.
It answered 503, but its entry spread and won. Sign-offs are kept under the origin, and `originOf` took only one step.

**Fix.** `ArchivedStories.originOf` takes every step. That also mends a map that is wrong already.

**Test.** `StoryOriginTest`.

**Cost.** One more lookup. Sign-offs that were made under the wrong origin are no longer in the story's list.
