# After a start, the first request with a query held up the others

**Found by** a developer, in a profile of nodes that missed the five seconds.

**How it showed.** Parsing `openapi.yaml` took 15% of the request threads' time in a node's first eight seconds.

**Cause.** `QueryParameters` read it in a class's initialiser, on the first request's virtual thread. That keeps its carrier, as does each thread that waits for it, and a node has two.

**Fix.** A node reads the file while it opens its disk.

**Test.** None of its own. The wait follows from the profile, and was not timed alone.

**Cost.** Every start takes about 0.1 s more of a processor.
