# A story that had been open for a while was not returned

**Found by** an independent tester.

**How it showed.** It was opened and restricted anew after the backup. A new member's laptop was denied, so his words stayed out and a removed user stayed in.

**Cause.** [An earlier fix](an-outsider-reopened-a-restored-story.md) refused all of an outsider's records if any one opened the story.

**Fix.** Only what they add up to counts, and those that restrict the story are taken first. If they do open it, the present list is made to stand beside them.

**Tests.** `RemovedUserTest.aNewMemberReturns…`.
