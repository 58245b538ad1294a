# An empty disk fetched its small shards only 36 at a time

**Found by** an independent tester, as copies that matched late after `blackout-one-empty`.

**How it showed.** On full processors copies matched after 6 to 11 s. A trace of the empty node had it gain about 100 stories a second, with next to nothing queued.

**Cause.** Each shard's first range reserved 64 KB of the 2.3 MB that may be under way, though most shards had a few hundred bytes. A range took about half a second from asking until written, and 280 shards needed eight such waits.

**Fix.** `RangeCopier` sizes the first range by the source's count of stories, from 8 KB. So 288 small shards go together.

**Test.** `RefillTimeTest.soAreAFewHundredThatAreSpreadOverHundredsOfShards`. [The runs](../../runs/restarts-in-0.3.0.md) have the real times.

**Cost.** A shard with a few large stories takes one more round trip.
