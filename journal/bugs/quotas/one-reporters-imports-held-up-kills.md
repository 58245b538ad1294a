# One reporter's imports held up every kill on a node

**Found by** an independent tester, on three real nodes.

**How it showed.** With 64 imports of 62 kB at a time, each with 500 open `<sub>`, kills got 503 or no answer for over 30 s.

**Cause.** Small imports were parsed on their requests' virtual threads, which nothing preempts, and a node has two carriers. Each nested element also read all its words again.

**Fix.** Small imports are parsed on two platform threads, of which a user has one at a time. The walk looks at no more than 64 letters of an element.

**Test.** `FairThreadsTest`, `HtmlReaderTest.wordsAreNotReadAgainForEachElementAroundThem` and `CostlyRequestsTest.manySmallImportsThatAreSlowToRead`.
