# Founders that were installed again within the week made a second cluster

**Found by** an audit of what the documents admitted.

**How it showed.** Three nodes saved a story. Their folders were then copied again from the operator's, as a second run of an installation script does. They answered 404 for the story, and took new edits.

**Cause.** Only the date told a first start from a later one.

**Fix.** [A mark beside `node.json`](../../decisions/a-first-start-is-spent.md), which says what is still open.

**Test.** `FirstStartTest.foundersThatAreInstalledAgainFromTheOperatorsFolderFoundNoSecondCluster`.
