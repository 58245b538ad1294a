# Long HTML ended a node, or was cut off

**Found by** `CostlyRequestsTest`, on its first two runs.

**How it showed.** With a story whose HTML has 96 MB, a node ran out of memory while one user asked for it beside other requests. Once that was mended, the answer ended after 93 MB.

**Cause.** The answer was built as a string and then encoded, which takes eight bytes a character where seven were borrowed, in pieces of up to 96 MB. The index built the same string with no loan at all. We did not find out which of the two ended the node. An answer with over 64 MB unsent was then taken for a reader who does not read, at the next check of each second.

**Fix.** HTML is written in slices: into a hash for the index, and for an answer into one array of the measured size. An answer of over 32 MB is sent as a long text is.

**Test.** `CostlyRequestsTest.everyRouteWithCostlyAndMalformedInput`.

**Cost.** An answer's HTML is walked three times in place of two.
