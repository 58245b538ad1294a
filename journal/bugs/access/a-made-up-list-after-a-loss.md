# A made-up list locked people out after a loss

**Found by** the author of [an earlier fix](a-made-up-list-locked-everybody-out.md), by reading.

**How it showed.** In a cluster that had been restored, a writer's altered laptop could restrict a story to herself.

**Cause.** A restored cluster may lack the key to an honest laptop's receipt, so its nodes believed any writer's laptop.

**Fix.** [Access from before a loss grants nothing](../../decisions/access-from-before-a-loss.md). A list with no receipt is now only a note beside the story, and holds up only the laptop that claims it.
`quillhouse confirm` names the claimant, and `--ignore-claims-by` sets the claim aside. An admin who agrees to a lie without reading still narrows the list.

**Tests.** `AccessAfterLossTest.aMadeUpListLocksNobodyOut…` replaces one that was expected to fail. `aFalseListUnderALostOnesId…` and `AccessAfterLossOracleTest` have other lies.
