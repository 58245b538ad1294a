# After a loss, every customer got the headlines of killed items

**Found by** an audit of what the documents admitted.

**How it showed.** After a restore or a rebuild, a customer that bought only world news got the slug, headline and reason of a sport item with its kill. For a flash, those are all its words.

**Cause.** A loss may have taken the update by which a customer had an item, so everybody gets the holds and kills of older items. They were the same for everybody.

**Fix.** A customer that is not known to have had any of the item's words gets the same hold or kill *bare*: with its id, `uri`, revision, signer and take, but no reason and no field of the story's.
One rule, `CustomerRecords.getsBare`, serves the feed, the item's URLs and the permit of a push. A node that can neither read the records nor has a copy gives the bare form to everybody.

**What failed.** We first gave the bare form to every user with no record until `confirm`, in case its record was lost. The independent check's judges showed that this promises less: such a user has bought everything, and is owed the kill as it was approved.

We did not give it another id, as a stand-in hold has. Customers are promised the kill itself, and a cursor, an outbox and a claim all go by its id.

**Cost.** A customer that had the item only by a lost update is told which item to stop, but not why.

**What is left.** The `uri` has the story's id. Until a lost `customer set` is repeated, the older record, or the lack of one, decides.

**Tests.** `EntitlementTest.afterARestoreTheKillOfAnUnboughtItemHasNoneOfItsWords`, and `ConfirmTest.afterARestoreOnlyABuyerGetsTheWordsOfAKill` for polls, both formats and pushes on real nodes.
