# Two suggested figures read as one

**Found by** an independent tester, in Chromium against three real nodes.

**How it showed.** Two people's 13 and 14 for 12 were drawn as one green 1314. A suggestion to delete a paragraph break showed nothing.

**Cause.** Neighbouring suggestions had nothing between them, and a line break has no letter to strike out.

**Fix.** A second suggestion at one place is drawn after "or", and a struck-out break as a pilcrow.

**Test.** `suggestion-rules.test.ts`, "two people's figures".
