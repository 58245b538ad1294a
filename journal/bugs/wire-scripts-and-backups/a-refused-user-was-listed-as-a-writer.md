# A user whose PUT got 412 was listed as a writer

**Found by** an independent tester, on three real nodes.

**How it showed.** Three users raced PUTs with one tag. `?writer=` listed the story for both losers, 20 times of 20.

**Cause.** A write saves an opening step before its turn, and the index took any stamped step for writing.

**Fix.** The index passes over openings, and the record that wakes a quiet text. A story that was indexed before is put right when it next changes.

**Test.** `StoryScanTest.aUserWhoseWriteWasRefusedIsNoWriter`.
