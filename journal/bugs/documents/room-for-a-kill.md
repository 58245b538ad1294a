# Pages disagreed on whether a kill always has room

**Found by** an audit, which compared the pages.

**How it showed.** The known issues said so, and wire.md that it can get 413.

**Cause.** None is on record.

**Fix.** The former now say that it takes a reason of at most 100 characters. The node is unchanged.

**Test.** None. No test compares what pages say.
