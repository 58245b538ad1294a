# A private story's hand-in reached nobody

**How it showed.** The page said "Saved" and "Ready". An assignment or a mention did no better.

**Found by.** An independent tester, using the page in Chromium against three real nodes.

**Cause.** Lists rightly hide the story from outsiders, and nothing said so.

**Fix.** A notice names those whom it reaches.

**Test.** `true-messages.test.ts`, "whoever hands in a private story".
