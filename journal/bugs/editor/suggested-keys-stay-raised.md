# Suggested keys stay raised (open)

**Found by** an independent tester of [the fix for a retyped exponent](a-retyped-exponent-was-half-raised.md). It is older than that fix.

**How it showed.** After "45", the keys Ctrl+., 2, Backspace and 0 suggested 45⁰, where typing gives 450. After a raised figure was retyped, Ctrl+. did not switch superscript off.

**Cause.** Not traced. The tester suspects that a key which becomes a suggestion does not clear `pendingLooks`, and that the switch does not read `looksAfterKey`.

**Fix.** None was tried, for lack of time.

**Test.** An expected failure in `suggested-keys.test.ts`, for the first case.
