# The card of a long sentence did not show the change

**Found by** an independent tester of 0.4.0.

**How it showed.** Two people changed the last figure of a sentence of 750 characters. The card had its first 600, with nothing marked.

**Cause.** The passage was cut by length, wherever its changes were.

**Fix.** A long passage keeps its changes and 60 characters on each side of them, and leaves out what lies between.

**Test.** `crossed-decisions.test.ts`, "a card shows changes at both ends".
