# A sentence that was moved to the headline lost a colleague's correction, with no mark

A move is now followed from any of a story's texts to any other. Before, only a copy in the same text was marked.

**Found by** a tester, who cut "Police say Smith is not a suspect." from the body and pasted it into the headline, or
the note, while a colleague deleted "not" offline. The correction showed nowhere, and the sign-off did not warn.

**Cause.** Each section had its own `MovedText`, which dropped every copy that had no position in that section.

**Fix.** The three know of each other. Each still follows its own cuts, and has the section that holds the copy
scanned again. A section asks all three which moves brought a sentence, or may have.

**Test.** `browser/clash-marks.test.ts`, "moved to the headline". It had no mark before the fix.

**Cost.** Each typed stretch is looked up in three maps, where it was one. Speed was not measured.
