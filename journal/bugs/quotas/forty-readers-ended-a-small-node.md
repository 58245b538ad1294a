# Forty readers ended a node with a small heap

**Found by** the suite, at 895280a5. The same test had passed at 7a701792 and at c6075e07, which has the same node.

**How it showed.** In `FullMemoryTest`, 40 laptops each open a story of 1.5 million characters through one node with 96 MB of heap.
That node ended with `OutOfMemoryError`, so its readers waited until the test's limit. The other three nodes ran on.

**Cause.** Unknown, since there was no heap dump. Some memory is in no budget, as the README says, but nothing shows that it was that.
Whether a recent fix made it likelier is not known either.

**Fix.** None has been tried. Begin by running the test's nodes with `-XX:+HeapDumpOnOutOfMemoryError` on a busy machine.

**Test.** `FullMemoryTest` is unchanged, and was not run again. It usually passes, so it cannot be marked as expected to fail.

**Later.** Heap dumps showed closed subscriptions keeping dropped stories alive. That is fixed: see [the heap budget](../../decisions/heap-budget.md).
