# A restore undid a member's promotion

**Found by** an independent tester, with the Java client, the npm client and Chromium. The fix for [a reader who returned his lost grant](a-demoted-reader-returned-his-grant.md) had caused it.

**How it showed.** The backup had Ben as a reader, and he was made a writer since. His laptop returned that list to a story that nobody had changed, and he could still only read.
If the story had been handed over to him, only an admin could manage it.

**Cause.** A reader returned his list after his catch-up, which uses up the version that he opened with. So every story counted as changed.

**Fix.** Every laptop is now asked for its lost records before it is admitted, as writers and outsiders were. One that can prove none, and is not believed, is then admitted by the present list.
One that falls silent is not. Keeping the version would have leaked: a reader could catch up with the new words and open the story again, which would then seem unchanged.

It costs a reader who cannot prove his list one round trip at each opening. [In a changed story a promotion is still withheld](a-changed-story-withholds-a-grant.md).

**Tests.** `RemovedUserTest.butHeDoesIfItHasNot`, which failed before. `aReaderWhoCannotProveHisLostListStillReads` guards the new path.
