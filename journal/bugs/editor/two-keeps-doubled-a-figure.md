# Two Keeps at once doubled a figure, or left none

**Found by** an independent tester of 0.4.0. An audit found that two restores of one paragraph did the same.

**How it showed.** Two editors pressed the same Keep, and the story read "1212 people". After opposite Keeps it had no figure. The card opened again.

**Cause.** Keep and Restore type old words again and delete the others, and two such edits merge like any two.

**Fix.** [One of the two pages gives the passage its wording again](../../decisions/crossed-keeps.md).

**Tests.** The three "at once" cases in `crossed-decisions.test.ts`.
