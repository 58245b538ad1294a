# A PUT that came a line at a time was cut off

**How it showed.** A Python script sent 3,000 lines of 60 bytes, each as a chunk. Its connection was
reset with no answer, four times out of four.

**Cause.** `FragmentLimit` dropped whoever sent more than 256 chunks in one read, since decoding them
takes the I/O loop's time.

**Fix.** A PUT with a reporter's token is read more slowly instead. The pauses of one loop's
connections come one after another, so more connections get no more of its time.

**Test.** `HostileCallersTest.aScriptMayPutATextALineAtATime` and `aPutInTinyChunksIsNotReadOnAtOnce`.

**Cost.** A reporter can make the loop decode one read of tiny chunks on each connection, about 2,700,
before it pauses. A flood of those delays others' PUTs in tiny chunks. Not measured.
