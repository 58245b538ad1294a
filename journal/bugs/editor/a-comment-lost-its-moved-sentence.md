# A comment lost its moved sentence once an end had been replaced

**How it showed.** It said "These words have been deleted or moved."

**Found by.** An independent tester, using the page in Chromium against three real nodes.

**Cause.** A move was followed only if one cut had deleted both the passage's first and last characters.

**Fix.** It follows the cut that deleted what was left of the passage.

**Test.** The browser's `comments.test.ts`, "after its word".
