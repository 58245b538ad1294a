# A given-up change of a list narrowed a later one

**Found by** an independent tester.

**How it showed.** A handover to Bob was on one disk when its node died. A handover to Carol then got 200. Once the node was back, none of 30 stories had a manager.

**Cause.** Both records replace the same one, so both stand, and a user gets the least that either gives. Nobody gains access by it.

**Fix.** A record is [chosen in a ledger](../../decisions/every-write-counts.md#a-list) before the story has it, and the next change finishes it first. So two never replace the same one, and of two racing changes one gets 412.
We could not cancel it as [a PATCH of fields is](../embargoes/a-given-up-patch-undid-a-later-embargo.md), since a node obeys a record before it is saved (R20). Letting the later clock win could undo a removal.

**Tests.** `LinearizableListsTest`, and `RestrictedStoryTest.ofTwoChangesOfOneList…`. They replace `GivenUpListTest`, which showed the bug by adding two records below the code that now orders them.
