# After `cluster recover`, an item's words answered 503 for ever

Words that a sign-off has lost are now taken from the draft again, and checked against their hash. If the draft has
lost them too, the answer is 410, and the customer goes on to the next item.

**How it showed.** A tester of the operator's tools released a story while one of its homes was down, and wiped the
other two. The feed, on other disks, listed the item. Its text answered 503 on every node, so a customer that
retries as it is told never got to any later item.

**Cause.** Missing words were called "not now". But they are saved before their sign-off is, and a read is never
old, so waiting cannot bring them.

**Fix.** `SignedTextStore.get` asks the draft, at the sign-off's version, and saves what it finds. The item stays in
the feed and in its story, so that an editor can still correct or kill it. A 410 ends if the author's laptop sends
the lost edits again.

**Test.** `AfterRecoverTest.theOtherNodesAgreeWithTheRebuiltStories`, which has both outcomes.

**Cost.** A request for lost words reads the draft. While that cannot be read the answer is 503, unless it is archived.
