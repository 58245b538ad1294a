# A write that changed nothing gave an imported story today's date

**Found by** an independent tester, once.

**How it showed.** After a PATCH of fields that changed nothing, the story's `versionCreated` was the present time.

**Cause.** Such a write leaves a record in the story, so that it counts in the tag. The export and the index took that for an edit.

**Fix.** Neither counts a transaction that has only such a record as an edit of an import.

**Test.** `StoryImportTest.aWriteThatChangesNothingLeavesAnImportsDate`, and `ImportTest.anImportIsWholeKeepsItsDateUntilItIsEditedAndReachesNoCustomer` for the list.
