# An edit of many pieces was slow, because each described its author's own neighbours

A browser's search for colleagues' words near an edit now skips the pieces that its own author typed and nobody deleted. The stamps are the same.

**Found by** the test suite. On a loaded machine, the test in `large-edit.test.ts` that inserts 300,000 pieces came near its limit of 120 s.

**Cause.** Each insert that does not continue a run looks at up to 256 pieces on each side. It made several objects for every one of them and
sorted those, and only then dropped its own author's.

**Test.** `cost.test.ts`, "an insert among its author's own pieces…", counts the work and does not time it.

**Figures.** `web/run test large-edit`, on a loaded machine: that test took 20.8 s before, and 3.0 s after. The fix has no cost.
