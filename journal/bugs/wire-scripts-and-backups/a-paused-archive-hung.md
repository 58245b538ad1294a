# A paused `archive` hung (open)

**Found by** an independent tester, once.

**How it showed.** A rival command finished the archiving. The first was resumed, and waited for its five minutes.

**Cause.** Not found. We guessed that its laptop took the rival's identical edits as unsaved ones of its own, which no node would acknowledge.

**Fix.** None. The test of that guess passed without our change, so we took the change back.

**Tests.** `RemoteArchiveTargetTest` rules that guess out. None shows the hang.
