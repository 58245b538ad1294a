# A page waited for its merge worker, and said "Saved"

**Found by** an independent tester.

**How it showed.** The node that had served a page was paused, and the page failed over. A backlog of 40,000 edits and a correction never showed, and the page said "Saved". It took a page with no service worker.

**Cause.** Each merge starts a worker, whose script comes from the page's origin. A fetch that hangs gives no error. And "Saved" asked only whether the subscription was live, not whether what it had brought was in the text.

**Fix.** A worker says when it has started. If it has not within a second, or cannot load, the same pages are merged on the page's own thread, and so are later ones until a trial worker starts.
The page says "Catching up" during a bulk merge, and whenever an edit has waited for half a second.

**Not chosen.** Placing the edits one by one, as after a failed merge, cannot meet five seconds for a crowd's backlogs. A worker that is started at page load costs every tab its memory, and the next one has the same problem.
A merge on the page's own thread holds up typing for as long as it takes.

**Tests.** `backlog.test.ts`: "a backlog shows though its worker's script hangs" and "a story is behind while…".
