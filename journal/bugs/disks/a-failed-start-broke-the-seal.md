# A start that ran out of files made an intact folder a copy

**How it showed.** After starts that failed for lack of file descriptors, the shards of an intact
folder waited for both other homes.

**Cause.** `FolderCopyDetector` took any I/O error for a broken seal, and the node then removed the
seal for good.

**Fix.** Only a seal that is missing, wrong or unreadable once open is broken. Any other error fails
the start and changes nothing.

**Tests.** `FolderCopyDetectorTest.aSealThatCannotBeOpenedIsNoSignOfACopy`.

**Cost.** None.
