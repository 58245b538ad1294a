# A node that rejoined with a quarantine needed an operator after one lost disk

Such a node now takes an author's steps in spite of its quarantine, if all its intact sources offer the
same. It has cast no vote since it joined, so that is no more than an empty disk would do.

**How it showed.** C rejoined a shard that it had not deleted, with an old quarantine of an author. That
author's unsaved steps were on A and on D, which C replaced. B lost its disk before C had copied. In the
simulator's seed 21008531, at 8c8e7de8, C rejoined with a rival content and gave it up while it copied.

**The cause.** C could not go without the steps, which three votes may have saved. It did not take them
either, because of the quarantine. A and D did not vote together any more, so they could not save them.

**The fix.** `Equivocations.waiveIfSourcesAgree`. It needs two intact sources, and each must have more of
the author and have offered the same next step. If they differ further on, C drops the steps from there,
and may then go without them. The quarantine itself stays.

**A gap in this fix** showed in 3 of about 3,000 random scenes. C refused a source's offer and then took its
first half, which was pledged. The source offered nothing more, so C never learned its next step. C now
has such a source subscribe again (`StalledShardTest.norDoesOneThatTakesAPartOfWhatItHasRefused`).

**Not taken.** Deleting the shard before asking to join makes the case rarer, and does not remove it.

**The tests.** `StalledShardTest.aNodeThatRejoinsWithAQuarantineNeedsNoOperator`. The fix rests on
`NewcomerRecordTest.anUncleanNewcomerCastsNoVoteUntilItIsComplete`.

**The cost.** The story's subscriptions to that node are opened again once.
