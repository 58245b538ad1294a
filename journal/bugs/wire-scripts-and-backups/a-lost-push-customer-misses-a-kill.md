# A push customer whose record was lost misses a kill (open)

**Found by** an independent tester of our fixes.

**How it showed.** An item was killed between `cluster recover` and its `customer set`, and over 64 sign-offs followed.

**Cause.** It counts as new, and so begins with the recent items.

**Fix.** None was tried, for lack of time. Its pushes should begin at the loss.

**Tests.** None yet.
