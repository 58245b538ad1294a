# A repeated PATCH of fields got a rival's tag

**Found by** an independent tester, by reading.

**How it showed.** A script's PATCH was saved, but its answer was lost. An editor changed the embargo. The script's retry got 200 with the present tag, so its next PATCH replaced an embargo that it had never read.

**Cause.** The answer's tag was made from the story as it stood. A PUT's is made from the text that it sent, which its record keeps.

**Fix.** A PATCH's record keeps the digest of the fields as it left them, and every answer to it has that digest and its own count. So the tag also leaves out a laptop's change that crossed the first try.
Taking only the write's own count would not do, since a laptop's change does not alter the count.

**Cost.** 64 more bytes in each such record. A retry of a PATCH that 0.4.0 saved gets a tag that never fits, so the script reads again.

**Test.** `FieldWriteTest.aRepeatedPatchGetsItsOwnTagAndNotThatOfARival`. The model of `LinearizableWritesTest` had demanded the present tag for fields, and now has one rule for every kind.
