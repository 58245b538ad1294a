# After a restart, a former buyer never got a correction

**Found by** an independent tester of the new deliverer, on real processes.

**How it showed.** A customer was down during a correction and an update, and dropped the desk. After the deliverer's restart it got neither.

**Cause.** The update's claim counted for anybody who had once been owed it, so the correction seemed overtaken.

**Fix.** A claim leaves out former buyers too.

**Test.** `PushPermitsTest.aFormerBuyerGets…`.
