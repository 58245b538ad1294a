# A PATCH of fields could be called off only under an embargo (open)

**Found by** an independent tester, on three real nodes.

**How it showed.** An editor's PATCH of an embargo or an urgency, with `If-Match`, went to a paused node. She called it off as the manual says, and got 200. The node woke, and the PATCH landed.

**Cause.** Setting the embargo as it is changed the tag only if one was in force.

**Fix.** One was made in 4c0d92d9, and undone. A PATCH that had the present tag, named the embargo and changed nothing stored a step that the tag counted.
A tester showed that a robot which sends back the fields that it has read then used up its share of the story, and spoiled others' tags. Older nodes did not count the step.
Writing the empty embargo again would change the tag too, but could win over an embargo that an offline laptop has set.

**Test.** `RestrictedStoryTest.aPatchCanBeCalledOff…` is expected to fail.
