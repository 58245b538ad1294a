# A customer's made-up cursors slowed every key

**How it showed.** A `wire` token polled with cursors that each named 150 stories as delayed. A
key's median save went from under 52 ms to between 0.6 and 2 s.

**Cause.** A node believed the cursor, and loaded each story on three homes.

**Fix.** Cursors are signed with a key from the cluster's secret. Any other gets 409 before anything
is read. A flood of those 409s still took a key's median save from 51 to 80 ms, since nothing limits
quick requests (promise 17).

**Test.** `SignOffTest.aCursorThatNoNodeMadeLoadsNoStories`.

**Cost.** A cursor is 17 characters longer.
