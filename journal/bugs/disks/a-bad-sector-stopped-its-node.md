# A bad sector stopped its node again and again

**How it showed.** One block of a table gave EIO. The node started, `status` passed, and the node
exited whenever somebody opened that story.

**Cause.** Only a wrong checksum or a missing file counted as damage.

**Fix.** Any failure but a full disk leaves a note, and the next start reads every block. If that
fails twice, a second apart, the store is set aside. So it is if the running node fails twice to read the
same place of a table. One passing fault therefore empties no store, where a single bad checksum
used to.

A second reader failed the reads of every table on two homes for 18 s, and both set their stores
aside. So a node that cannot read several files now waits up to ten minutes for them. That
[was not enough](a-passing-read-error-emptied-two-homes.md).

**Tests.** `DataFolderTest.aFileThatGivesAnErrorAtEveryReadIsDamage`,
`aPassingFaultCostsNothingUnlessItComesBackInTheSamePlace` and
`aStoreWaitsOutAFaultThatFailsTheReadsOfSeveralFiles`.

**Cost.** The start after a disk failure reads the whole store. Not measured. With bad sectors in
several files, the refill begins ten minutes later.
