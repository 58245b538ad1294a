# A restore made a writer the manager

A stand-in for a lost list now gives `write`, and so do those that 0.2.0 stored. Only an admin can set the list again.

**How it showed.** An audit of the journal found it. After a restore without receipt keys, anybody whose laptop had the lost list could open the story to all staff.

**The cause.** The stand-in gave `manage`, so that people needed no admin. Giving only `read` would be exact, but no saved word would then come back until an admin had found each such story.

**The test.** `RemovedUserTest.wordsWrittenUnderAListThatTheBackupLacks…`.
