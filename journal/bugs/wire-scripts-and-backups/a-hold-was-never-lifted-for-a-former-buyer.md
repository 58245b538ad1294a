# A former buyer got a hold, and never its lifting

**How it showed.** An independent tester lifted a hold by a correction under embargo on another desk, and moved that embargo with an update.

**Cause.** The update withdrew the correction, and an update goes only to those who buy it.

**Fix.** A sign-off that withdraws a correction or a lifting goes to all who were owed that.

**Test.** `EntitlementTest.anUpdateThatWithdrawsACorrection…`.
