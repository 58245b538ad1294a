# A kill that was filed late was never pushed

**How it showed.** Two independent testers cut off or paused a node for a minute with a kill under way, and restarted the deliverer meanwhile.

**Cause.** A cursor that began as `recent` kept a time, and passed over every request that had been taken before it, however late that was filed.

**Fix.** A cursor is only a position in each lane. A time chooses that position once. Stored cursors' times are ignored.

**Test.** `FeedLanesTest.aKillThatIsFiledLongAfter…`.
