# The table of the five seconds showed only a run that met them

**Found by** an audit, which compared the pages.

**How it showed.** Other runs at the full size had taken 19 and 37 s.

**Cause.** None is on record.

**Fix.** The table has the misses too. [The bug itself](../five-seconds/the-full-size-fault-run-has-never-passed.md) is open.

**Test.** None. No test compares what pages say.
