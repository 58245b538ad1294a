# A PUT with a good tag got 412 after 100 that changed nothing

A 412 should mean another text or a later write, and here there was neither.

**Who found it.** The engineer who made a PUT that changes nothing shut out earlier tries. It is that fix's cost.

**How it shows.** A robot puts the same file 100 times, and then a changed one with the present tag. It gets 412, reads the tag again, and succeeds. Nothing is lost.

**Cause.** Further repeats store nothing, so a node cannot tell this PUT from one that was sent before the last repeat and held up.
[The decision](../../decisions/repeated-puts.md) has the argument and the options. We thought that the only exact one was a replicated counter that can be overwritten, which the cluster lacks.

We also looked at putting the time of issue in the tag. A node would still have to know whether a repeat came after that time, which is the same counter.

**Fix.** [A counter in short ledgers](../../decisions/every-write-counts.md#a-write-that-changes-nothing) needs no overwriting.

**Test.** `ReplacementTest.aChangeAfterManyRepeats…`. It replaces an expected failure in `HeavyStoryPutTest`.
