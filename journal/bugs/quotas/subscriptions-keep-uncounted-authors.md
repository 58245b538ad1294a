# Opening one's own story many times killed a node

**How it showed.** A reporter gave a story 20,000 authors of hers, and opened it with its true
version. The node ran out of heap after about 370 subscriptions.

**Cause.** A subscription remembers how far each of its user's authors is verified. The version's
`kept_bytes` were given back when it went live, but that map stayed. Offers filled it too, and
authors that were made up left its table at full size.

**Fix.** Each author beyond the first four counts 256 bytes of `kept_bytes`, from the open or from
the offer that adds it. The map is made anew when authors are forgotten.

**Test.** `NodeMemoryLimitsTest.theAuthorsThatALiveSubscriptionRemembersAreCounted`.

**Cost.** A user with 20,000 authors in a story can have it open about six times on a node of 512
MB.
