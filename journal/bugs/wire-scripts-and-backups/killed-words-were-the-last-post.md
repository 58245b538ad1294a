# Killed words could be a customer's last post

**Found by** an audit of the limits.

**How it showed.** A deliverer was paused with a post on its way. The other deliverer posted the kill, and then the old post arrived. A receiver that keeps the last post had the killed words for good.

**Cause.** The late post cannot be prevented, and the limit stopped there. But the deliverer that wakes can tell that its permit ran out during the post.

**Fix.** `LatePosts` then asks which later revision somebody else has claimed for that customer, and posts that one again, whether or not it still has the turn.
It repeats the highest *claimed* revision, and not the item's latest: claiming the latest would make the other deliverer skip the revisions between.

**Cost.** A permit for killed words reads the customers' records too. A deliverer that dies just after its late post still mends nothing.

**Test.** `DeliveryTest.aDelivererWhosePostCameAfterTheKillPostsTheKillAgain`, in which the receiver holds the first post at a gate.
