# A test reloaded before its paste was stored

**Found by** the suite.

**How it showed.** It failed now and then on a slow machine.

**Cause.** It waited for "edits on this laptop", which "0 edits on this laptop" matches.

**Fix.** It no longer takes the zero. It then passed 50 times of 50.

**Test.** `offline.test.ts`.
