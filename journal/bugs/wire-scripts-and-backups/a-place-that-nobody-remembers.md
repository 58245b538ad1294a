# A customer whose URL and place are both lost can miss a kill (open)

**Found by** a developer, while fixing [the case in which a deliverer remembers the place](a-deliverer-discarded-the-last-copy-of-a-place.md).

**How it showed.** A customer's record and saved place were lost, and its deliverer ended. An item was killed, 100 others followed, and the customer was set again. The kill was never pushed.

**Cause.** Nothing is left that tells the customer from a new one, which begins with the recent items.

**Fix.** None. Beginning at the loss would push years of items to every later new customer. Keeping the names of push customers in the orders would tell them apart, but changes what is stored, and was not tried.

**Test.** `DamagedBackupTest.aKillIsPushedThoughNoDeliverer…` is expected to fail.
