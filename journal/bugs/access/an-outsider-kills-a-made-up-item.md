# After a loss, an outsider's kill of a made-up item marked a restricted story as killed

**Found by** an independent tester. Customers got the kill, with the story's id, and the desk's list said "killed". It takes an editor's token, and the audit names him.

**Cause.** Any editor must be able to kill an item that a restore has lost, by its `uri`. Nothing that is left tells such a `uri` from a made-up one.

**Why the kill is still taken.** Take two histories with one backup: in one the story was then released, and in the other it was not. The restored clusters are the same, and so is the request.
Refusing it would [keep a true item from being killed](a-list-stopped-a-kill-by-uri.md), which is worse. A `uri` with a signature would prove itself, but no item that is out has one, and a restore may lack the key.

**Fix.** An item with no known words sets no state of its story. Customers still get the kill, of a `uri` that they never had, and learn the story's id from it. The story's list of sign-offs shows it with its signer.

**Tests.** `CustomersAfterRestoreTest.anOutsidersKillOfAMadeUpItem…` replaces a test that demanded a 404. `WireAfterLossTest.aStopOfAnItemWithNoKnownWords…` has the rule.
