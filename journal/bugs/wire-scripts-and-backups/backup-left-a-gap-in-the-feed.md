# A backup could leave a gap in the feed

**How it showed.** A reviewer suspected it, and a scripted cluster confirmed it. A volume was copied
half full, and then the next one, which had been begun meanwhile. Once restored, the later entries
would hide until new sign-offs filled the gap.

**Cause.** Volumes are in different shards, which are copied at different moments.

**Fix.** `backup` first finds the last volume that has been begun, and copies none after it. All
before that one are full.

**Test.** `BackupRunTest.aVolumeThatIsBegunAfterTheOneBeforeWasCopiedIsLeftOut`.

**Cost.** A fifth listing of each shard. Not measured.
