# A removed user could count a colleague's keys

**Found by** an independent tester, with a client of its own, on unchanged nodes of 0.4.0.

**How it showed.** After his removal a user counted a colleague's later keys exactly. He got no words.

**Cause.** A denial says whether to erase the copy, and spared one that claimed more steps than were saved, in case it had the last of them.

**Fix.** Only a cluster that has been restored or rebuilt looks at the claimed steps. A laptop keeps its own unsent edits whatever the denial says. In such a cluster the count can still be had, since sparing a copy there comes first.

**Test.** `AccessAfterLossTest.withNoLossARemovedUsersAnswerDoesNotDependOnTheStepsThatHeClaims`.
