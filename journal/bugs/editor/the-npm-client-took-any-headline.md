# The npm client took any headline

**How it showed.** It saved a headline with a line break, or of 5,000 characters, and the story could then not be signed off.

**Found by.** An independent tester, as a lead.

**Cause.** The page, the Java client and the HTTP API each refuse those. The npm client had no check.

**Fix.** `insert` throws a `RangeError`, by the Java client's limits. Deleting from a text that a merge made too long still works.

**Test.** `npm-client.test.ts`, "a headline or a note".
