# The test of backlogs was made easier

**Found by** an audit of [the changed tests](../../runs/changed-tests.md).

**How it showed.** Twenty backlogs had 5 s where they had had 4.5, and passed by the luck of their seeds. Fifty cost 2 µs an edit, and not 5.

**Cause.** The first limit was raised after a failure.

**Fix.** The 4.5 s are back for every seed. [A second test](../../runs/changed-tests.md#slowprocessorstests-fifty) has the 5 µs, and allows 12 s.

**Test.** `SlowProcessorsTest`.
