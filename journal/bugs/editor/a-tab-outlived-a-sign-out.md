# A tab with unsent edits stayed signed in for good

Such a tab now hides its page at a sign-out, and leaves once its edits are stored or sent.

**Found by** a tester of the clients, in Chromium. Storage was full and the line was down, so six edits were in one tab only. Ana signed
out in another. Storage and the line came back. Her story's tab said "Saved", and saved the next person's keys in her name.

**Cause.** A tab that has the only copy of some edits stays open to send them. It showed its page meanwhile, and never looked again.

**Fix.** It shows only "This tab has unsent edits", takes no keys, and looks twice a second. If the same user signs in again, the page is back.

**Test.** `sign-out.test.ts`, "a tab that has the only copy…" and the next.

**Cost.** To download a copy of those edits, the user must sign in again.
