# After a loss, an outsider can kill a made-up item of a restricted story

**Open.**

**Found by** an independent tester. Customers got the kill, with the story's id, and the desk's list said "killed". It takes an editor's token, and the audit names him.

**Cause.** Any editor must be able to kill an item that a restore has lost, by its `uri`. Nothing that is left tells such a `uri` from a made-up one.

**Why we have no fix.** Take two histories with one backup: in one the story was then released, and in the other it was not. The restored clusters are the same, and so is the request.
Refusing it would [keep a true item from being killed](a-list-stopped-a-kill-by-uri.md), which is worse. A `uri` with a signature would prove itself, but no item that is out has one, and a restore may lack the key.

**Test.** `CustomersAfterRestoreTest.butNotOneThatHeHasMadeUp` is expected to fail. The test before it has the other history.
