# A test's stub signalled an edit that it already had

**Found by** the whole suite, once.

**How it showed.** `NodeWriteTargetTest` counted three reads of the homes for an import, and demands two.

**Cause.** A write offers its opening again ahead of its transaction. The stub told the writer that this repeat had been saved, which a node does not. The writer woke, and its question could overtake the transaction in the queue, so it asked the homes once more.
With a pause of 3 ms after each message the test failed three times in three.

**Fix.** The stub signals only new steps, and the test then passes with that pause. Its demands are the same, and nobody else has read the change. A core that stalls for over 40 ms could still cause the extra read.
