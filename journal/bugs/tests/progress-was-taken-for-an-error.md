# A backup's progress was taken for a second error

**Found by** the suite.

**How it showed.** It failed once.

**Cause.** The backup ran long enough to print a line of progress.

**Fix.** That line is allowed before the error.

**Test.** `UpgradeTest.aReleaseWithNoFormatInCommon…`.
