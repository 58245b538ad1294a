# Undo joined old words to a colleague's

**Found by** an independent tester.

**How it showed.** Undoing Replace all after Ben had deleted a paragraph gave "JonsonJonsonEnd.". Undoing 9,900 after he had made it 9,975 gave `9,8509,975`. Undoing a row that he had filled made 8 and 2,000 into 82,000.

**Cause.** CodeMirror maps an undo over others' edits by position. It drops what they have deleted, and always puts back what the step had deleted.

**Fix.** [Undo takes back only what is still as its user left it](../../decisions/undo-only-your-own.md). The browser's own Undo menu went straight to CodeMirror, and now follows the rule too.

**Tests.** `undo-rule.test.ts` and `two-undoing.test.ts`.
