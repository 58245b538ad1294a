# Search says `partial` for a while after a blackout (open)

**Found by** the independent check (`SEED=2502`), and then staged on three real nodes.

**How it shows.** 1,500 stories were written, and all three homes restarted. Every search said `partial` for 11 to 18 s after the nodes
had caught up, on idle processors. After a minute's wait before the restart it was 0.7 s. No answer was wrong.

**Cause.** The index is committed once a minute. What it had not committed is read again at the next start, and no shard is
whole until that is done.

**Fix.** None has been tried. Committing more often would shorten it, at a cost in writes.

**Test.** `NeedlessPartialTest.alsoBeforeTheIndexHasBeenComparedWithTheDisk` is expected to fail. It shows the wait, and not its length.
