# A story's sealed pages were not counted until its next edit

**Found by** the suite. `LiveHeapTest.bigStoriesAndTheirIndexAreCounted` failed once, and probes then showed it to pass with 0.1 MB to spare.

**Cause.** A story is measured whenever it settles. `LoadedStory.seal` packs pages later, on a timer, and did not measure it again. One key in each of that test's 24 stories raised the count from 72.2 to 83.6 MB.

**Fix.** The story is measured after each sealed page.

**Test.** `CountedPagesTest`, in the simulator: after a paste of 400,000 characters, one key may add less than 4 KiB to the count. Without the fix it added 205,584 bytes, on a home and on a guest.
Pages that a guest downloads were counted already.

**The test had a race too.** `LiveHeapTest` read the count before and after the JVM's histogram. A loan to the indexer could begin and end in between, while its objects were in the histogram.

| Option | |
| --- | --- |
| Wait until the indexer is idle | It would never again check a loan. |
| Measure again if a loan came meanwhile | The same, mostly, since the indexer starts on each story as it is saved. |
| A gauge of the peak since the last scrape | Two scrapers would reset each other's. |
| A counter of all bytes lent, whose growth is added to the first reading | Chosen. With no loan the bound is as before, and with one it is the count's peak. With several it is higher than that. |

An independent tester pointed out that a run of loans could then excuse any amount. So each check goes on sampling until one sample has had no loan, and every sample must pass.
