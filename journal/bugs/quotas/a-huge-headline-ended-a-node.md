# Reads of a huge headline ended a node

**How it showed.** A tester of the core found it, with no fault. A hostile reporter put 91 million accented letters into a headline, and
read `/headline` several times at once. The node ran out of heap.

**Cause.** [An earlier fix](../wire-scripts-and-backups/a-long-headline-was-cut-when-read.md) gave all of a headline, as a string and two copies of its bytes. Only
part of that was borrowed, and the answer then waited uncounted.

**Fix.** A headline is answered as a body is, by `TextAnswers`, which sends a long text from the story's own characters.

**Test.** `QueuedReadsTest.aHugeHeadlineIsSentWithoutACopy`.

**Cost.** A huge headline counts as one of the two long texts that a node sends at a time.
