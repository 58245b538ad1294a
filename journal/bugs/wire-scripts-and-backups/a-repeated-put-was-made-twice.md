# A repeated PUT was made twice

The node now looks for a repeat first, and never fills a text twice for one request. `put` exits with 1 on a 412 after a try that got no verdict.

**How it showed.** Two independent testers found it. A `put` filled a new story, its answer was lost, an editor deleted the report, and the repeat wrote it again. In another case `put` answered the 412 of its repeat by taking a new tag, and replaced its own user's later figure.

**The cause.** The node filled an empty text before it looked for a repeat. The command took every 412 for proof that nothing had been written.

**The test.** `ReplacementTest.aRepeatDoesNotFill…` and `ScriptsTest.putTakesNoNewTag…`.
