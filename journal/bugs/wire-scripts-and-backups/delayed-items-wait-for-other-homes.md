# With many sets of homes down, one set's delayed items waited for another

**Found by** the author of [the fix for a full cursor](a-full-cursor-withheld-kills.md).

**How it showed.** In a test, forty stories with different homes could not be read. The last came back, and its item was not listed.

**Cause.** A cursor has room to name about six sets of homes, and went back only when an item that it named could be read.

**Fix.** Each poll already reads from every set of homes. A cursor that cannot name an entry for some set keeps a hash of the sets that gave no answer, and goes back when that changes.
It costs five bytes, and repeats at each change of such an outage. Going back every few seconds would have sent everything again each time. Naming entries more briefly would only have moved the bound.

**Test.** `FeedTest.anItemIsListedOnceItsHomesAreBack…`, unchanged. Its fake cluster had left those forty sets out of its list of all sets, against the interface, and now has them.

**What is left.** If over six stories on different homes are each too large to load, and their homes answer, the last can still wait for another.
