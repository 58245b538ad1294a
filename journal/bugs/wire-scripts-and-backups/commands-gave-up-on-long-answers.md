# Commands gave up on long answers, and went on downloading them

**Found by** an independent reviewer, who followed a cluster over a line of 1.6 Mbit/s.

**How it showed.** A story of 7.6 MB needed 40 s. Each try was given up after 30, but its download went on and slowed the next. After 43 MB nothing had been copied.

**Cause.** The timeout was a deadline for the whole body, and cancelled nothing. There were four such clients, each with its own mistakes, and three hid why a request had failed.

**Fix.** One `HttpCaller`. Its timeout is the longest silence, it cancels what it gives up, and each answer has its reason.

**Tests.** `HttpCallerTest` and `AdminClientTest`.
