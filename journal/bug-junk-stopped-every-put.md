# Junk in a story's history stopped every PUT to it

**How it showed.** A reporter deleted one letter 560,000 times, or typed 550,000 letters apart and
deleted them. After that an editor's PUT of one word got 413.

**Cause.** A PUT asked for 320 bytes for every span of the history, and a node lends one user 192 MB.
Most of that was for a second replica on which it made its edits, and for deleting every span.

**Fix.** Deletes add no piece to the text's order, so the estimate counts no more pieces than there are
characters. `PlanBuilder` makes the edits without a second replica, and asks for memory for those that
it really makes. A piece now counts 56 bytes, so all of one user's million fit. A plan that is saved is
no longer decoded by the next put, which could have refused every PUT after a large one.

**Test.** `PutAttemptTest.deletingOneLetterAgainAndAgainTakesLittleOfAPutsMemory`,
`allTheLettersThatAUserCanHideLeaveRoomForAPut` and `HttpPutTest.lettersThatWereTypedApartDoNotStopAPut`.
`PlanBuilderTest` compares plans with typing.

**Cost.** None.
