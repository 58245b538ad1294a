# A reporter lifted her own embargo by a note

**Found by** an independent tester, with the stock Java laptop.

**How it showed.** She set the field `embargo-note` to "follows nothing". Her embargo was gone, and a customer got a release at once.

**Cause.** Nodes put such a condition beside a script's change of the embargo. It was applied to all of its author's changes, earlier ones too, and any laptop could write it.

**Fix.** A condition counts only for the step before it, within the transaction of a script's write. So stories that have such a note get their embargo back. Nodes and both clients also refuse the fields `put` and `embargo-note`.
After a restore, a laptop returns its own user's scripts' writes with no receipt, so a node takes those fields in a story that has had a loss, unless they open a write of the present time.

**What the first fix missed.** Another tester forged a whole write in a restored cluster, with a true condition, and later made that false by a change which is ordered before it. Nodes put a condition only on a shortening, which no reporter may make. So the condition of a change that is noted as a reporter's counts for nothing.

**Tests.** The rows with a tilde or both marks in `embargo-changes.tsv`, in both languages. `LateWriteTest.aLaptopMayNotSetTheNodesOwnFields` and `afterARestoreALaptopMayReturnItsUsersWriteButNotOpenOne`.
