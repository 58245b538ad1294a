# Promise 14 restarted a node on any data folder

**Found by** an audit, which compared the pages.

**How it showed.** formats.md and operations.md have it refuse some, and wait for one that it cannot read.

**Cause.** None is on record.

**Fix.** The promise names those.

**Test.** None. No test compares what pages say.
