# A laptop took a trial restore for its own cluster

**Found by** an audit of the documents.

**How it showed.** A backup was restored beside the running desk. A laptop that was given the trial's address and a token was told that its edit was saved, and the real desk never got it.

**Cause.** A laptop must take any restore of its cluster for that cluster. `restore` knew that the old nodes still ran, and only asked a question.

**Fix.** Such a restore leaves an order by which the nodes open no story for a laptop until `confirm`. The laptop keeps its edits and says what it waits for, as with a closed story. HTTP and `archive` work, so a trial can be read and checked.
Turning away only laptops that show an older cluster's receipts would be too late, since they have offered edits and taken the trial's text by then.

**Cost.** A real move that restores before it stops the old nodes, against the manual's first step, must confirm before laptops return.

**Test.** `OpenRestoreFaultsTest.whatALaptopIsToldIsSavedIsNotInATrialRestoreAlone`, which had been expected to fail.

**What is left.** A trial that could not reach the old nodes [looks like a real restore](../../decisions/what-a-restore-cannot-know.md), and a confirmed one has an admin's word.
