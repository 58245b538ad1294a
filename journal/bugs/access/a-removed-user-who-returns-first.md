# A removed user who returns first gets back in

**Open.**

**Found by** the author of [the fix for one who returns later](a-removed-user-returned-his-grant.md), by reading.

**How it shows.** Ben was added and removed after the backup. His laptop returns the list that added him before the restored story has changed. He is then on the list, and reads what is written next.
The same holds for a promotion that was taken back. A member's altered laptop can also hide that list until it has caught up, so that the story seems unchanged.

**Why we have no fix.** The removal is in no backup and on no laptop that has come, so he cannot be told from somebody who was only added.
Refusing both is what [undid honest promotions](a-restore-undoes-a-promotion.md). Any laptop that has the removal puts him out again. Saving the list after the restore keeps him out.

**Tests.** `RemovedUserTest.oneWhoWasAddedAndRemovedStaysOut…` and `norIsAPromotion…` are expected to fail.
