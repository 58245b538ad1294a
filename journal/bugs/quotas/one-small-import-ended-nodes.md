# One import of 184 kB ended each node that it was sent to

**Found by** an independent tester, on three real nodes.

**How it showed.** Twelve formatting tags with 500 attributes each were left open before 40,000 paragraphs. The node ran out of memory, and so did the next one that got the repeat.

**Cause.** A parser copies open tags, with their attributes, into every paragraph. The import reserved a flat 400 bytes for an element, and nothing for attributes, comments or text.

**Fix.** [A request's cost is measured](../../decisions/a-requests-cost-is-measured.md): the import borrows what the JVM says that its thread has allocated, and gets 413 past the user's share.

**Test.** `HtmlReaderTest.aPageAsksForAllTheMemoryThatItTakes` and `CostlyRequestsTest.importsThatAreLargerOnceTheyAreParsed`.
