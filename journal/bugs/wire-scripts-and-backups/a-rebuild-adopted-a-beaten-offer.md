# A rebuild took a refused update from an offer that had lost its race

**Found by** a developer, by reading the ledger while writing the oracle for [lost verdicts](../../decisions/a-restore-never-guesses-a-verdict.md). That oracle cuts each story's statements at a prefix, and so missed it.

**How it showed.** In a test, an update's offer to the ledger was outbid by a hold, and the update got 422. The one surviving disk had the offer, and nothing of the hold. After the rebuild the story listed the update.

**Cause.** The repair's first append adopted the highest offer, as Paxos must. That is safe only while no saved claim can vanish.

**Fix.** Before it appends to a rebuilt ledger, the repair fills a slot that has an offer with an entry that says nothing. The request then has no verdict, or the one that the feed's log has a copy of.

**Test.** `WireAfterLossTest.aRebuildDoesNotTakeUpAnOffer…` failed first.
