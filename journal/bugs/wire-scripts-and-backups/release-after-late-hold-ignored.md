# The release after a late hold had a lower revision than older words

**How it showed.** A reviewer suspected it, and a test confirmed it. A hold that lands after two
updates is revision 2, so the release that lifted it was 3, as the older words were. Customers keep
the highest revision.

**Cause.** A revision was always one above that of the sign-off that it followed.

**Fix.** A request may name its `revision`, and the page always asks for one above the item's
highest. Words that follow the item's latest with a revision too low to count get 422. The node
cannot choose the number, since two attempts at one request could then be two sign-offs.

**Test.** `FeedTest.theWordsThatLiftALateHoldHaveTheHighestRevision`.

**Cost.** A new optional field. A script that omits it gets 422 in this one case.
