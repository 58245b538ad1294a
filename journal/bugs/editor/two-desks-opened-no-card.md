# Two desks opened no card

**How it showed.** Offline, an editor set the desk, the assignee and the language, while a colleague saved others. Hers won, and Review said "Nothing to check".

**Found by.** An independent tester, in Chromium against three real nodes.

**Cause.** The review and History knew only the fields above the text.

**Fix.** They know these three too, as does the summary of unsaved edits. A value that is typed over one which the open dialog never showed also opens a card. Subjects still open none, since two that are added both stay.

**Test.** `sent-fields.test.ts`, "two values of" and "so does a desk".
