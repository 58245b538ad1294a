# A customer whose URL and place were both lost could miss a kill

**Found by** a developer, while fixing [the case in which a deliverer remembers the place](a-deliverer-discarded-the-last-copy-of-a-place.md).

**How it showed.** A customer's record and saved place were lost, and its deliverer ended. An item was killed, 100 others followed, and the customer was set again. The kill was never pushed.

**Cause.** Nothing is left that tells the customer from a new one, which begins with the recent items.

**Fix.** After a loss, a push with no saved place also [reads the whole feed](../../decisions/the-wire-waits-for-an-admin.md) for the holds, kills and corrections of older items. It is posted no other old words.

**Test.** `DamagedBackupTest.aKillIsPushedThoughNoDeliverer…` was expected to fail, and passes.
