# The manual upgraded rack by rack where all nodes had to restart

**Found by** an audit, which compared the pages.

**How it showed.** operations.md installed 0.2.0 that way, though it shares no protocol with 0.1.0.

**Cause.** None is on record.

**Fix.** It names the upgrades that need a joint restart.

**Test.** None. No test compares what pages say.
