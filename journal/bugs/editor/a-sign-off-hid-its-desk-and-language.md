# A sign-off hid its desk and language

**How it showed.** A colleague corrected the desk and the language while the dialog was open. It showed neither, and sent the old ones. The story became a draft, and an update said "No change".

**Found by.** An independent tester, in Chromium against three real nodes.

**Cause.** The node sent the desk, the language and the subjects, but the page's list of fields and the list's fingerprint were older, and lacked them.

**Fix.** The dialog shows them, and every comparison with what was sent includes them. So does the removal of invisible characters.

**Test.** `sent-fields.test.ts`, "a sign-off shows the desk".
