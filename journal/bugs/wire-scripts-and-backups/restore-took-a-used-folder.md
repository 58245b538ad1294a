# `restore` took the folder of a cluster that had run

**Found by** a tester of the operator's tools.

**How it showed.** The nodes ran from copies of their folders, as the guide says. After a disaster, `restore` into the operator's
old folder exited with 0. The secret was then the old one. So a revoked token worked again, and a laptop did not bring back a
saved correction until its story was opened.

**Cause.** The command looked for signs of life only in the operator's own copies, which never run.

**Fix.** It also refuses the folder that founded the backup's desk, and one in which a restore has finished.

**Test.** `BackupTest.theFolderOfAClusterThatHasRunElsewhereTakesNoRestore`.

**Cost.** Whoever has restored the wrong file must run `init` again, even if no node has started.

**Not taken.** A new secret at each restore would lock the operator out of a running cluster whose folder was named by mistake.

## It still took another desk's backup

**How it showed.** With real nodes, a folder whose cluster had run elsewhere took another desk's backup, and kept its secret.

**Fix.** The first command that a node answers, such as `status`, `revoke` or `backup`, leaves the file `has-run` in the cluster's
folder. A node answers only a token that is signed with its own secret, so a new folder with the old addresses gets none.
`restore` refuses a folder that has the file.

**Test.** `BackupTest.norDoesItTakeAnotherDesksBackup`.

**Cost.** One empty file. A folder that cannot be written goes without.

**Still open.** A copy of the folder from which no command ever reached the nodes looks exactly like a new one.
`BackupTest.notEvenIfNoCommand…` is expected to fail. Only a new secret at each restore would cure that, and the old one could be
kept beside it. But that voids the tokens that are issued between `init` and `restore`, as the check of the promises and several
tests do, and as an operator's script may. So it was not made.
