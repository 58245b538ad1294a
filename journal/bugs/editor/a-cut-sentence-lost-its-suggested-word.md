# A cut sentence lost its suggested word

**Found by** an independent tester, in Chromium against three real nodes.

**How it showed.** A sentence with a suggested "not" was cut and pasted. It then said "is guilty", with no notice.

**Cause.** The clipboard worked on the real text.

**Fix.** Every action [edits the text as its user wants it](../../decisions/exact-suggestions.md).

**Test.** `exact-suggestions.test.ts`, "a sentence that is cut and pasted".
