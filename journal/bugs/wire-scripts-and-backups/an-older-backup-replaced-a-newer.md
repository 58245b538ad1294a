# An older backup replaced a newer one

**Found by** a tester of the operator's tools, on real nodes.

**How it showed.** Of two `backup` commands to one file, the one that began first ended last. Both exited with 0, and the file lacked
what the second had promised.

**Cause.** Each renamed its draft over whatever was there.

**Fix.** A file is dated by when its backup began. A backup fails if one that began later has been put there meanwhile.
Two that end within the same few microseconds can still cross.

**Test.** `BackupFileTest.ofTwoAtOnceTheOneThatBeganLaterIsKept`.

**Cost.** The file's modification time is now that of the backup's beginning, and not of its end.
