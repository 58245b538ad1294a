# Refilling a disk took over five seconds for a few hundred stories

An empty disk now copies up to 256 stories at a time. It had copied four *buckets* at a time from each
peer, and on most desks a bucket has one story.

**How it showed.** Under load, a few hundred stories took 5.2 to 7.5 s. An idle cluster needed 6.6 and
7.4 s for 10,000 one-line stories. Reads and saves went on meanwhile, on the other two homes.

**Cause.** Each bucket waits about a dozen times for a disk, a thread or the network, and on a busy
machine each wait is long. Only a complete home was allowed 128 buckets. An earlier try with 256 stories
at a time showed no gain, since the four buckets never supplied that many. The comparison that
[ends a round](../replication/newcomer-missed-a-pledge.md) was suspected, and is not the cause.

| On the simulator's clock, s | 600 stories, 50 ms for a disk | 6,000 stories, 10 ms for a disk |
| --- | --: | --: |
| Before | 22.8 | 10.6 |
| Before, without that comparison | 22.9 | 10.6 |
| After | 1.4 | 1.3 |

**Fix.** Every home lists 128 buckets at a time unless stories are queueing. What a complete home has
missed goes ahead of a shard that is copied whole. That first fix
[went wrong with big stories](big-stories-slowed-a-refill.md), and now the size of the stories decides how many go together.

**What is left.** The processors and the network must carry the copy. Real nodes needed 5.9 s for the
10,000 stories in one run after the fix, on a machine with three times more work than cores. A disk can hold more than any
network carries in five seconds, so no fix can cover every size. But size is not all: with the fix, a small desk
took 6.9 s just after every node had restarted ([the run](../../runs/promise-checks.md#seed-2202-at-eaae441b)).
One cause of such a delay has since been [staged and fixed](big-stories-slowed-a-refill.md). Whether it was
that run's is not known.

**Test.** `RefillTimeTest`. Its case with a slow processor passes since quiet stories come [in ranges](../../decisions/ranges.md).

**Cost.** A refill or a move takes more of the processors while it lasts, and so more from keystrokes.
Not measured.
