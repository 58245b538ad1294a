# Junk in a story's history stops every PUT to it (partly open)

**How it showed.** A reporter deleted one letter 560,000 times, or typed 550,000 letters apart and
deleted them. After that an editor's PUT of one word got 413.

**Cause.** A PUT asked for 320 bytes for every span of the history, and a node lends one user 192 MB.
Most of that was for a second replica on which it made its edits, and for deleting every span.

**Fix.** Deletes add no piece to the text's order, so the estimate counts no more pieces than there are
characters. `PlanBuilder` makes the edits without a second replica, and asks for memory for those that
it really makes. A piece now counts 56 bytes, so about 1.8 million fit. A plan that is saved is
no longer decoded by the next put, which could have refused every PUT after a large one.

**Second fix.** One user may hide about five million. A PUT's laptop needs its own history and order of
the story, measured at 52 bytes a piece, so no better estimate could make those fit. If that copy would take over
three quarters of the user's share, the PUT now has no laptop (`SharedHistoryPut`). It reads the node's own history,
keeps the order of only the visible text (`FrozenStory`), and offers its edits on a connection that is sent no story.
Its steps are the same, so the two kinds finish each other's tries. Ordinary stories keep the laptop, which has been
through the fault runs.

**Still open.** A PUT compares the visible text as a string, so about 30 million visible characters still get 413.
The walk takes 24 bytes a piece, and the history is counted a second time in case it is evicted. So over about five
million pieces get 413 too, and a little fewer get 503 while the node is short of memory. `quillhouse put` and `archive` work on
such a story. Any put is also refused if it must change over 300,000 visible pieces, which is the limit of one edit.

**Test.** `PutAttemptTest.deletingOneLetterAgainAndAgainTakesLittleOfAPutsMemory`,
`aMillionHiddenLettersLeaveRoomForAPut` and `HttpPutTest.lettersThatWereTypedApartDoNotStopAPut`.
`PlanBuilderTest` compares plans with typing. The second fix has `HttpPutTest.norDoesALongPast`, `FrozenStoryTest` and
`HeavyStoryPutTest`, whose last test is expected to fail.

**Cost.** A second way to take a put's steps. It walks the whole history two or three times, and sends at most 0.8 MB a second.
It was not timed. In a crowd its stamp does not name the authors near each change, so a sentence may be marked needlessly.
