# A successor lost an import's source and status

**Found by** two independent testers.

**How it showed.** A story that its source had killed was archived. The successor's export had no `pubStatus`, which ninjs reads as usable, and another `uri` and `firstCreated`.

**Cause.** `SuccessorText` listed the fields that are carried on, and the import's were added later.

**Fix.** It lists those that are left behind, which name steps of the old story, and carries all others.

**Test.** `ArchivingOracleTest.aSuccessorHasEveryField…`.
