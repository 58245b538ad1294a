# Three futures of the Java library never completed

**How it showed.** `stop()` hung if the disk failed while the members were written. `saved()` hung
if it was called after the disk had failed, or after a permanent refusal and `online()`.

**Cause.** `stop` waited for a sync that would never come. `saved` went by its own record of
refusals, which knew nothing of the disk, and was cleared when nothing was offered again.

**Fix.** `stop` waits for nothing once the disk has failed. `saved` asks the laptop whether anything
stands in the way, so there is no second record. That also keeps a refusal when an earlier edit is
saved after it.

**Test.** `LaptopKeepsEditsTest`, `LaptopPoolTest.aLaptopThatCannotWriteSaysSoAndTakesNoMore` and
`JavaLibraryTest`.

**Cost.** None.
