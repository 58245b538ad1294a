# A paused `archive` hung (open)

**Found by** an independent tester, once.

**How it showed.** A rival command finished the archiving. The first was resumed, and waited for its five minutes.

**Cause.** Not found. We guessed that its laptop took the rival's identical edits as unsaved ones of its own, which no node would acknowledge.

**Fix.** None. The test of that guess passed without our change, so we took the change back.

We later paused the real command eight times, at random moments of its writing, while a rival finished. Some stories had access lists, and two pauses lasted 12 s longer. It exited with 0 each time.

**Tests.** `RemoteArchiveTargetTest` rules that guess out. None shows the hang.
