# With many sets of homes down, one set's delayed items wait for another (open)

**Found by** the author of [the fix for a full cursor](a-full-cursor-withheld-kills.md).

**How it showed.** In a test, forty stories with different homes cannot be read. The last comes back, and its item is not listed.

**Cause.** A cursor has room to name about six sets of homes, and goes back only when an item that it names can be read.

**Fix.** None. Going back every few seconds would send everything else again each time.

**Test.** `FeedTest.anItemIsListedOnceItsHomesAreBack…` is expected to fail.
