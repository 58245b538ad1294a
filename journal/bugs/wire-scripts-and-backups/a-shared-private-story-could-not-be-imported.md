# A private story that was shared could not be imported

**Found by** an independent tester, on three real nodes.

**How it showed.** Every run of `import` failed with "This story has had a list before".

**Cause.** `import` sent the list with no tag, and a private id needs one even for its first list.

**Fix.** `import` reads the id's tag first. It sends it only while the id is its owner's alone, so it never replaces a list that somebody has set.

**Test.** `ImportTest.privateStoriesComeBackSharedOpenedOrPrivateAsTheyWere`.
