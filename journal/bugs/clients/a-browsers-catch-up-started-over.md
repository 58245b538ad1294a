# A browser's catch-up started over each time its line broke

**Found by** an independent tester.

**How it showed.** On a line of 3 Mbit/s that broke every 2.8 s, a page had a sixth of a 2 MB catch-up after 15 connections and 15 MB. Release 0.3.0 took 22 s.

**Cause.** A bulk merge gathers chunks for up to 3 s, and was dropped with its subscription. [The same fault](a-catch-up-started-over.md) had been fixed in Java before the browser had such a merge.

**Fix.** Chunks outlive their connection, and their merge is finished at once. The next subscription begins without waiting, so that keys are sent, and begins again once those chunks are in the replica.
That second `Open` is needed: a restored cluster may lack the chunks, and says so only if it is told of them. Any other end of a subscription, such as a rebase or a denial, still drops all that has come.

**Not chosen.** Java's rule, which merges every 200 ms after one loss, would start a worker and order the story each time, and gets nowhere if one merge outlasts a connection. The Java laptop keeps it, since its merges are quicker.
What the next connection brings during the merge is downloaded twice.

**Tests.** `broken-catch-up.test.ts` and `BrokenCatchUpTest` run the cases of `broken-catch-ups.txt`. Their first version passed without the fix, since its pages were too small to begin a merge.
