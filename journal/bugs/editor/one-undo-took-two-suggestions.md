# One undo took back two suggestions

**Found by** an independent tester, in Chromium against three real nodes.

**How it showed.** A paste, or a Replace all with one match, was undone with the sentence before it. After a colleague accepted one replacement, Undo withdrew an unrelated suggestion.

**Cause.** Any action with one edit counted as a key, and each match was a suggestion of its own.

**Fix.** Only typing and deleting keys share a step. One action is one suggestion, and an undo that an answer has overtaken says so and changes nothing.

**Test.** `suggestion-rules.test.ts`, "Undo takes back a Replace all".
