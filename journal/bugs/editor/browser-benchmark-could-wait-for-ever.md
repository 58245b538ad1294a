# The browser benchmark could wait for ever, and say nothing

**How it showed.** `bench browser` did not end in three runs of eight. We do not know why: it did
not happen again, and a slow machine alone can take minutes to type the big story.

**Cause.** Some of Playwright's calls have no time limit, nor had the benchmark's wait for an answer
or for the script's exit.

**Fix.** Each request has two minutes beyond its typing. Then the script and its browser are killed,
and the run fails. `browser.log`, which is kept with the nodes' logs after a failure, has each
request and what the page logged.

**Looked for again.** Four more runs at scale 0.05, on an overloaded machine, all ended in 54 to 75 s.
Reading the script and its caller showed no cause. Later, three runs at full size and one at half, on four busy cores, all ended within 120 s.
The runs that were taken to hang had been given only 150 s, so they may just have been slow.

**Test.** `ChromiumTest`, with a script that hangs.

**Cost.** None.
