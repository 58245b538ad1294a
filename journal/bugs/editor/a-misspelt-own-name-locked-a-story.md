# A misspelt own name locked everybody out

**How it showed.** A list with "Ana" for "ana" left a story that nobody could find.

**Found by.** An independent tester, using the page in Chromium against three real nodes.

**Cause.** Names are exact, and the caller is not added.

**Fix.** The page asks before it saves a list on which the user no longer manages the story.

**Test.** `true-messages.test.ts`, "a list that misspells".
