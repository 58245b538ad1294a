# A backup that was taken during the repair of the wire let killed words out

After a rebuild, a backup now waits until the wire has been repaired.

**How it showed.** A tester of [the repair](a-recovery-undid-a-kill.md) started a backup beside `cluster recover`, as a
timer might. It ran as soon as the shards answered, and ended before the repair. The running cluster got its kill back. The one
restored from that backup did not: it sent the killed words when their embargo ended, and its feed never listed the kill.

**Cause.** Only the wire's own requests waited for the repair. A restored cluster knows of no rebuild, so it repairs nothing.

**Fix.** A node lists no stories for a backup between a rebuild and its repair (`BackupRoutes`).

**Not taken.** Every restored cluster could repair its wire. That would hold up its first kills until it had read every sign-off.

**Test.** `AfterRecoverTest.aBackupGetsNoStoriesUntilTheWireIsRepaired`. The tester's case passes too.

**Cost.** A backup fails if the repair outlasts its `--timeout`, and leaves the previous file.

## A backup that spanned the rebuild

**How it showed.** By reading, and then with a scripted cluster. A backup had copied a story's sign-offs when two disks were lost,
and went on after their rebuilding and the repair, all within its timeout. It succeeded, with a sign-off in its story and not in the feed.

**Fix.** Each listing names the latest rebuild, and a backup that sees two fails. It leaves the previous file, and says to run it again.

**Test.** `BackupRunTest.aBackupFailsIfShardsAreRebuiltBetweenAStorysSignOffsAndTheFeed`.

**Cost.** That backup has to be taken again. A listing has one more field, so this build cannot back up nodes of an earlier one.
