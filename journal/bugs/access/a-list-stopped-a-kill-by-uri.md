# A story's list stopped a kill that named its item by `uri`

**Found by** an independent tester.

**How it showed.** An editor who was not on the list got 404. After a restore that lacked the item, he had no other way.

**Cause.** What an outsider may stop was looked up only by id.

**Fix.** He may stop an item by its `uri` if he may follow any of its sign-offs, or if a loss may have taken all of them.

**Tests.** `CustomersAfterRestoreTest.anEditorWhoIsNotOnTheList…`.
