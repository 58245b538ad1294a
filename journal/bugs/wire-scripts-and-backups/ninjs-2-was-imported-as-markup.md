# A story in ninjs 2 was imported with its tags as words

**Found by** an independent tester, on three real nodes.

**How it showed.** A body with `contenttype` and no `pubstatus` got 201, and a customer got its tags and entities.

**Cause.** Only names at the top of a document were checked for earlier versions, and a body's unknown members were passed over in silence.

**Fix.** `standard.version` and the names inside bodies and headlines are checked too. Any other spelling of the type or of the embargo is refused, and other unknown members are named in `dropped`.

**Test.** `NinjsReaderTest.whatCannotBeKeptSafelyIsRefusedWithItsCause`.
