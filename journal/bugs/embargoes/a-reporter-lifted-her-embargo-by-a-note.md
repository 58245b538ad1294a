# A reporter lifted her own embargo by a note

**Found by** an independent tester, with the stock Java laptop.

**How it showed.** She set the field `embargo-note` to "follows nothing". Her embargo was gone, and a customer got a release at once.

**Cause.** Nodes put such a condition beside a script's change of the embargo. It was applied to all of its author's changes, earlier ones too, and any laptop could write it.

**Fix.** A condition counts only for the step before it, within the transaction of a script's write. So stories that have such a note get their embargo back. Nodes and both clients also refuse the fields `put` and `embargo-note`.
After a restore, a laptop returns its own user's scripts' writes with no receipt, so a node takes those fields in a story that has had a loss, unless they open a write of the present time.

**Tests.** The rows with a tilde in `embargo-changes.tsv`, in both languages. `LateWriteTest.aLaptopMayNotSetTheNodesOwnFields` and `afterARestoreALaptopMayReturnItsUsersWriteButNotOpenOne`.
