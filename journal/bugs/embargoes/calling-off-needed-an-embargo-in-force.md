# A PATCH of fields could be called off only under an embargo

**Found by** an independent tester, on three real nodes.

**How it showed.** An editor's PATCH of an embargo or an urgency, with `If-Match`, went to a paused node. She called it off as the manual says, and got 200. The node woke, and the PATCH landed.

**Cause.** Setting the embargo as it is changed the tag only if one was in force.

**A fix that was undone.** In 4c0d92d9, a PATCH that had the present tag, named the embargo and changed nothing stored a step that the tag counted.
A tester showed that a robot which sends back the fields that it has read then used up its share of the story, and spoiled others' tags. Older nodes did not count the step.
Writing the empty embargo again would change the tag too, but could win over an embargo that an offline laptop has set.

**Fix.** [Every PATCH with the present tag counts](../../decisions/every-write-counts.md), and one that changes nothing is mostly kept outside the story. It still voids others' tags, as an unchanged PUT does.

**Tests.** `RestrictedStoryTest.aPatchCanBeCalledOff…`, which was an expected failure, and `FieldWriteTest`.
