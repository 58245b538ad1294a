# A held-up grant undid a removal

**Found by** nobody on record. It was a known issue of 0.2.0.

**How it showed.** A change of a list had no `If-Match`, and a proxy held it up. It then undid a later removal.

**Cause.** Nothing orders a request that names no list.

**Fix.** Giving anybody more access needs `If-Match`. A held-up removal [could still undo a grant](a-held-up-request-undoes-a-later-one.md).

**Test.** `RestrictedStoryTest.aGrantWithNoTag…`.
