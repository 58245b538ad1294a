# `put` replaced a later figure after a lost answer

**Found by** an independent tester.

**How it showed.** The `put` of 13 was saved but unanswered. The same user's next `put` of 31 succeeded. The first then wrote 13 again, and exited with 0.

**Cause.** The command took every 412 for proof that nothing had been written, and went on with a new tag.

**Fix.** It exits with 1 on a 412 after a try that got no verdict.

**Test.** `ScriptsTest.putTakesNoNewTag…`.
