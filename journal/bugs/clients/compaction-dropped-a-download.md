# A browser's compaction dropped part of a download

**How it showed.** A tab showed "Verdict: guilty on all counts" with nothing unsaved. After a reload
with no network it had "Verdict: ".

**Cause.** A chunk goes into the log before it is applied. A compaction that began in between
removed the chunk's entry, but packed only what was applied.

**Fix.** A compaction begins only when the history has all that is recorded.

**Test.** `stored-log.test.ts`.

**Cost.** A compaction waits for the next write after the chunk is applied. Not measured.
