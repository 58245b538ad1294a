# A given-up change of a list narrows a later one (open)

**Found by** an independent tester.

**How it showed.** A handover to Bob was on one disk when its node died. A handover to Carol then got 200. Once the node was back, none of 30 stories had a manager.

**Cause.** Both records replace the same one, so both stand, and a user gets the least that either gives. Nobody gains access by it.

**Fix.** None. [Turns](../embargoes/a-given-up-patch-undid-a-later-embargo.md) cured the same for fields, but they cancel a write by taking its id.
A record must be its author's first step, so that any node can obey it before it has the story (R20). We had no time to change that and test it.
Letting the later clock win could undo a removal.

**Tests.** `GivenUpListTest` is expected to fail.
