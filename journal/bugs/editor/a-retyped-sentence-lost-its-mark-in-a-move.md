# After 256 contested cuts, a retyped sentence lost its mark when it was moved

Past [the bound on moves](../../decisions/sentence-marks.md#too-many-moves), the review forgot that a cut sentence had been typed over a contested passage.
Now such a sentence's copies are suspected, like those of any other contested sentence.

**Found by** a tester of [the marks on retyped passages](retyped-passage-is-marked-at-its-end.md). Ben cut 260 rows that Ana was changing,
retyped three lines that she was also correcting, and moved them. They had no mark.

**Cause.** Past the bound no cut was compared with the retyped passages, since that can cost the product of their numbers.

**Fix.** A cut is compared with them only if it has a sentence that is not contested anyway. Thousands of overlapping cuts are all
contested, so they cost no more (`review-cost.test.ts`).

**Test.** "if it is moved after 260 were", in `retyped-passages.test.ts`, was expected to fail.

**Cost.** A first review of 8,000 lines with 6,000 unaware edits had 6,284 marks (before: 6,283), and took 6.8 s of CPU (before: 6.0 s), in one
run each on an overloaded machine.

**Still open.** Past the bound, a passage that is moved first and then retyped gets no mark (expected to fail, in the same file). Its copy is known
only by its words, and not with the changes that a new sentence must clash with. Nothing was tried.
