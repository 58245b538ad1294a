# A test never asserted that its forged text landed

**Found by** an audit of [the changed tests](../../runs/changed-tests.md).

**How it showed.** By reading. It still caught its planted bug.

**Cause.** The assertion was missing.

**Fix.** It demands that the cut-off home has that text.

**Test.** `PledgeTest`.
