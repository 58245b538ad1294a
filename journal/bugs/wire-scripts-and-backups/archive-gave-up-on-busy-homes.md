# `archive` gave up on homes that were running, and did not say why

**Who found it.** The suite, once, at a load average near 100. `ArchiveTest.aStoryThatNoNodeCanLoadIsReadFromTheDisks` got "two homes of results do not answer for it".
Seven runs of that test alone passed, and the nodes' logs of the failure were not kept.

**Our wrong guess.** We blamed a moment's 503 or timeout, or a heap of 80 MB that ran out. So `archive` reads up to three times, and its error says why the last request failed.

**The cause.** `test soak` met it again in its first round, beside four busy loops, and kept the logs. The error named no failed request, and all three nodes had caught up on 1,023 of 1,024 shards.
So no home was in sync for that story's shard. The test had killed the nodes as soon as the last paste was saved, which two homes can do.
We did not see the third disk, but infer that it lacked the paste: the simulator gives the same result when it does, and not otherwise.
That is [an open bug](../disks/an-unloadable-story-stops-a-refill.md#after-a-restart).

**What we changed.** The test waits until every home has written the whole story. The race that it met by chance is now staged by `UnloadableAfterRestartTest`, which is expected to fail.
