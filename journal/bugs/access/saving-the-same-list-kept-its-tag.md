# Saving the same list did not stop a grant that was on its way

**Found by** a developer, while looking again at [held-up grants](../../decisions/restricted-stories.md#held-up-before-it-reaches-a-node).

**How it showed.** A manager who gave up on a grant, and saved the old list to be sure, could still have the grant land.

**Cause.** A PUT of the unchanged list passed for a repeat, and kept the tag.

**Fix.** A request that names the present tag always makes a record.

**Test.** `RestrictedStoryTest.puttingTheSameListWithItsTag…`.
