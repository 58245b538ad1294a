# After a loss, a kill had a lower version than the words that it killed

**How it showed.** A reviewer had a customer keep version 3 against a kill with version 2. An independent tester saw the deliverer drop such a hold after a rebuild.

**Cause.** The next revision was one above the last that had survived.

**Fix.** An older item's next revision is at least the seconds from 2020 to the loss. A fixed jump would repeat itself if one backup were restored twice. It fails only if an item gets over one revision a second from one loss to the next.

**Test.** `WireAfterLossTest.theNextRevisionPassesAllThatWereLost`.
