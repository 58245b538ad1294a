# After a loss, every customer got the headlines of killed items

**Found by** an audit of what the documents admitted.

**How it showed.** After a restore or a rebuild, a customer that bought only world news got the slug, headline and reason of a sport item with its kill. For a flash, those are all its words.

**Cause.** A loss may have taken the update by which a customer had an item, so everybody gets the holds and kills of older items. They were the same for everybody.

**Fix.** A customer that is not known to have had any of the item's words gets the same hold or kill *bare*: with its id, `uri`, revision, signer and take, but no reason and no field of the story's.
One rule, `CustomerRecords.getsBare`, serves the feed, the item's URLs and the permit of a push. Until an admin confirms, a user with no record gets every stop bare, since it may have had a record that is lost.

We did not give it another id, as a stand-in hold has. Customers are promised the kill itself, and a cursor, an outbox and a claim all go by its id.

**Cost.** A customer that had the item only by a lost update, or that has no record and polls before `confirm`, is told which item to stop but not why. The second kind can fetch the reason afterwards.

**What is left.** The `uri` has the story's id. Before `confirm`, a record that a rebuild has put back in time still counts for this purpose.

**Tests.** `EntitlementTest.afterARestoreTheKillOfAnUnboughtItemHasNoneOfItsWords`, and `ConfirmTest.afterARestoreOnlyABuyerGetsTheWordsOfAKill` for polls, both formats and pushes on real nodes.
