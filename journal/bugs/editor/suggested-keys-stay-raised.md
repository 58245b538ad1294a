# Suggested keys stay raised

**Found by** an independent tester of [the fix for a retyped exponent](a-retyped-exponent-was-half-raised.md). It is older than that fix.

**How it showed.** After "45", the keys Ctrl+., 2, Backspace and 0 suggested 45⁰, where typing gives 450. After a raised figure was retyped, Ctrl+. did not switch superscript off.

**Cause.** The styles that wait for the next key were kept in three places: the editor's `pendingLooks`, the draft, and `looksAfterKey`. A suggested key is no change
of the editor's, so it never cleared the first, which outranked the others. And the toolbar read the story's own characters, and not the suggested ones.

**Fix.** There is one place. A suggested key sets `pendingLooks` to what the same key would have left there, and the toolbar reads the text as its user wants it.

**Tests.** Two in `suggested-keys.test.ts`, one for each case. Both failed before.
