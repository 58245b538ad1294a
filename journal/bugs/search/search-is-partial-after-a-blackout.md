# Search said `partial` for 20 s after a blackout

**Found by** the independent check (`SEED=2502` and `SEED=3009`), and then staged on three real nodes.

**How it showed.** 1,500 stories were written, and all three homes restarted. Every search said `partial` for 11 to 18 s after the nodes
had caught up, on idle processors. After a minute's wait before the restart it was 0.7 s. No answer was wrong.

**The wrong guess** was that the index is committed too seldom. That only decides how many stories are read again, and 1,500 stories
are half a second of work.

**Cause.** Three things made that half second into twenty.

- The indexer refreshed Lucene twice for each of 1,024 shards. Each refresh wrote a segment for one or two stories, and all those were then
  merged. That was nine tenths of its time.
- It slept for as long as it had worked, though no answer could be whole until it was done.
- It did not begin until somebody asked, or two minutes had passed.

**Fix.** `ShardComparer` shows all the shards of a turn with one refresh. A node that has stories begins by itself, does not sleep until every
shard is compared, and then commits. A question no longer waits out the 3 s that a node leaves for its laptops' return.

Three nodes shared four cores of a busy machine, with 1,500 stories and no index at all. Each row is three restarts.

| | From in sync until a whole list, s | The indexer's CPU, s |
| --- | --: | --: |
| Before | 26.1 to 27.2 | 8.5 to 9.4 |
| After | 2.0 to 3.7 | 0.6 to 1.4 |

The three changes were not timed apart. The CPU column is the first one's alone. What is left is a new JVM that loads and compiles Lucene.

**Test.** `IndexerTest.whatWasNotCommittedIsIndexedAtTheStartAndInOneSegment`. `NeedlessPartialTest.aStoryIsListedBeforeTheIndexHasBeenComparedWithTheDisk`
is still expected to fail, since it shows the remaining wait.
