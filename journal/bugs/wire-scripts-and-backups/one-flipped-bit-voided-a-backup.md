# One flipped bit voided a whole backup

**Found by** an independent tester, on a backup of 60 stories from 0.4.0.

**How it showed.** With one bit flipped in the file, `restore` said "Corrupt GZIP trailer" and restored nothing. With the bit in an early change of a followed folder, it dropped the 20 stories that came after, and exited with 0.

**Cause.** A backup had one checksum. The promise about damaged backups held only for stories that were damaged before they were written. A followed folder took any bad part for its unfinished end.

**Fix.** In format 7 each story has a checksum, and its id has another. A story whose bytes have changed is restored as damaged, with none of its bytes, and is named. The archivings and orders have a checksum too. A bad part that has a sound one after it is damage, so `restore` exits with 1.

**What is left.** A bit in an id, a length or the orders still costs a file, since a lost ledger or list that nobody can name must not pass for none. A running follower meets damage only when it merges or starts.

**Tests.** `BackupFileTest.aFlippedBitCostsOnlyItsOwnStoryOrIsRefused` flips every bit of a file. `FollowedFolderTest.aFlippedBitInAnEarlyPartCostsOneStoryOrIsReported` does so for each byte of a part.
