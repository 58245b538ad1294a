# A paste on a slow line was sent five to eight times

**How it showed.** At 96 kbit/s a paste of 90 kB took 35 to 38 s, 8 to 11 moves and over 400 kB.

**Cause.** Both clients allowed an upload 1 Mbit/s, whatever the line had shown. A ping waits behind
the upload, so a node that was sending receipts was called dead or stuck, and the upload began again.

**Fix.** The answer to a large offer counts as proof that the node hears, and the time that it took
lengthens the deadlines until the upload ends (`SlowLineAllowance`). An upload that is given up with
a ping unanswered gets twice the allowance on the next node.

**Tests.** `LaptopOnSlowLineTest` and `slow-line.test.ts`.

**Cost.** A node that dies during a slow upload is left up to 1.5 s later, or more if the line has
already needed more.
