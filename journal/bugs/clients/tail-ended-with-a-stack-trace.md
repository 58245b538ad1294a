# `tail` ended with a stack trace

**Found by** an independent tester.

**How it showed.** It did so when its story was restricted to others.

**Cause.** None is on record.

**Fix.** It exits with 1, and says why.

**Test.** `WatchersTest.tailSaysThatItHasLostAccess`.
