# Every backup to some shares failed at its last step

**Found by** a tester of the [fix for two backups at once](an-older-backup-replaced-a-newer.md), on real nodes. That fix had caused it.

**How it showed.** The folder let every account write, and showed all its files as root's. A FUSE mount did that here, and CIFS or FAT can.
`backup` copied the whole desk, exited with "Operation not permitted", and left no file. The build before had succeeded.

**Cause.** `backup` sets the file's time to when it began, and only a file's owner may do that.

**Fix.** If that is refused, the file keeps the time of its end.

**Test.** `BackupFileTest.oneIsKeptOnAShareThatRefusesToSetItsTime`.

**Cost.** On such a share, of two backups that overlap, the one that ends last fails, even if it began later.
