# A held-up request with no tag can undo a later grant or desk (open)

**Found by** a review of the rule that such a request may only tighten. We then staged it.

**How it showed.** A proxy holds a removal from a list, and keeps its connection open. It is let go after a later grant, and undoes that. A PATCH of `desk` does the same.

**Cause.** It has the same bytes as a new request, which must work.

**Fix.** None, [short of demanding `If-Match` of every change](../../decisions/restricted-stories.md#held-up-before-it-reaches-a-node). That would break programs which follow the last release's manual.

**Tests.** `RestrictedStoryTest.aRemovalWithNoTag…` and `norDoesSuchAPatch…` are expected to fail.
