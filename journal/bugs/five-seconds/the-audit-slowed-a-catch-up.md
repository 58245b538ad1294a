# The audit made a catch-up twice as slow

**How it showed.** A developer found that `bench catch-up --scale 0.2` took 2.3 to 3.9 s, where 0.4.0 took 1.2 to 2.0. An empty disk loaded hundreds of stories, and not ten. We suspected the rule for scripts' writes, wrongly.

**Cause.** A trace showed the returning node loading about 130 stories a second that were not the benchmark's. They were the audits of its 2,000 opens. The audit had saved five stories a second, and now saves all that wait within 14 s. Each save loads a story on all three homes.

**Fix.** The audit waits while any node has its [head start](../../decisions/head-start.md), and peers open no story on such a node. A node's own audit begins with its other background work.

| In three alternating runs, on four cores of a busy machine | 0.4.0 | Before | 0.4.0, beside the next | After |
| --- | --- | --- | --- | --- |
| Caught up after a restart, s | 1.6, 1.1, 2.0 | 2.1, 2.4, 2.0 | 2.1, 2.0, 2.0 | 3.2, 2.2, 2.4 |
| With an empty disk, s | 1.7, 1.8, 1.8 | 2.5, 1.5, 2.0 | 2.0, 1.9, 2.0 | 2.1, 2.5, 1.8 |
| Stories that the empty disk loaded | 40, 93, 4 | 59, 80, 60 | 10, 11, 10 | 0, 0, 45 |

The later runs had a load average of 120, so **their times do not show that it is as quick as 0.4.0**. A trace of one restart had 33 stories in memory on coming into sync, where it had 272.

**Test.** `HeadStartTest.aNodeIsOpenedNoStoryInUseUntilItHasCaughtUpAndThenEachOfThem`. The audit's own wait has no test.
