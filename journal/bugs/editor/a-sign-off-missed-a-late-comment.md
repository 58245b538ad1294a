# A sign-off did not list a comment that came meanwhile

**How it showed.** A dialog that was opened offline sent the story without showing "Do not send."

**Found by.** An independent tester.

**Cause.** The list was made once, when the dialog opened.

**Fix.** It follows the story, and sending stops once if a thread has come or been answered.

**Test.** The browser's `comments.test.ts`, "a sign-off that was opened offline".
