# A push customer whose record was lost missed a kill

**Found by** an independent tester of our fixes.

**How it showed.** An item was killed between `cluster recover` and its `customer set`, and over 64 sign-offs followed.

**Cause.** It counted as new, and so began with the recent items.

**Fix.** Once records are known to be lost, a first record takes the place that deliverers saved under that name.
If that was lost too, nothing tells the customer from a new one, [as with its purchase](a-stale-disk-gave-unbought-words.md).
Beginning at the loss instead would push years of items to every later new customer.
[A wider rule](../../decisions/a-known-place-always-wins.md) has since replaced this one.

**Tests.** `DamagedBackupTest.theirPushesGoOn…` failed first.
