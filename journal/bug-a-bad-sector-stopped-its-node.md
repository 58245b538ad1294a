# A bad sector stopped its node again and again

**How it showed.** One block of a table gave EIO. The node started, `status` passed, and the node
exited whenever somebody opened that story.

**Cause.** Only a wrong checksum or a missing file counted as damage.

**Fix.** Any failure but a full disk leaves a note, and the next start reads every block. If that
fails twice, a second apart, the store is set aside. So it is if the running node fails twice to read the
same place of a table. One passing fault therefore empties no store, where a single bad checksum
used to. A fault of shared storage that fails reads for longer, and lets writes through, still
could: the operations guide says how to put the stores back.

**Tests.** `DataFolderTest.aFileThatGivesAnErrorAtEveryReadIsDamage` and
`aPassingFaultCostsNothingUnlessItComesBackInTheSamePlace`.

**Cost.** The start after a disk failure reads the whole store. Not measured.
