# The independent check's list was called frozen

**Found by** an audit of this journal.

**How it showed.** Its promises 12, 14, 18, 19 and 24 had gained limits.

**Cause.** None is on record.

**Fix.** It is no longer called so, and was [compared with the older promises](../../runs/promises-compared.md).

**Test.** None. No test compares what pages say.
