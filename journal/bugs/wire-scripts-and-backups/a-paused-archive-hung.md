# A paused `archive` hung

**Found by** an independent tester, once.

**How it showed.** A rival command finished the archiving. The first was resumed, and waited for its five minutes.

**Cause.** Both write the same edits. Its laptop had been sent the rival's, and then took them as its own unsaved ones. No node acknowledges a step twice.
The tester's run left no trace, so this is the cause that we could stage.

**Fix.** A laptop that is given edits which it has already does nothing.

**Tests.** `RemoteArchiveTargetTest`.
