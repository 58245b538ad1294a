# Junk in a story's history stops every PUT to it (partly open)

**How it showed.** A reporter deleted one letter 560,000 times. After that an editor's PUT of one
word got 413.

**Cause.** A PUT asked for 320 bytes for every span of the history, and a node lends one user 192
MB.

**Fix.** Deletes add no piece to the text's order, so the estimate now counts no more pieces than
there are characters. Still open: 550,000 letters that were typed apart do take that memory.
`quillhouse put` and `archive` work on such a story. The fix would be to make the edits from a
`TextSnapshot`, with no replica, and there was no time to try that.

**Test.** `PutAttemptTest.deletingOneLetterAgainAndAgainTakesLittleOfAPutsMemory`.
`HttpPutTest.lettersThatWereTypedApartDoNotStopAPut` is expected to fail.

**Cost.** None.
