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

**Limits.** Nothing shows that a cluster has run elsewhere if it was never restored, and the backup is another desk's or names none.
With real nodes, such a folder took another desk's backup.
