# Without receipt keys, somebody who was added since the backup returns nothing

**Open.**

**Found by** an independent tester, with all three clients.

**How it shows.** The backup has the user as a reader, or not at all. His saved words stay on his laptop, and somebody whom the lost list had removed stays listed.

**Cause.** Nothing proves his list, and a node takes an unproven one only from somebody who may write.

**Why we have no fix.** Any reader can send the same bytes, since he knows the id of the record to replace. Taking the words would let him write in the story. Taking only the list would let him shut its members out.
Signed records would prove the list, but no record or backup that exists has a signature.

**What we mended.** The remedy is to add him again, and that [used to shut everybody else out](a-stand-in-undoes-an-admins-list.md). Now his words and the lost removals come back, and the others stay.

**Tests.** `RemovedUserTest.withoutKeysANewWriterReturnsHisWords` is expected to fail. `heDoesOnceHeIsAddedAgain` passes.
