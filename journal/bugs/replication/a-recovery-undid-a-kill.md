# After `cluster recover`, words that were killed under embargo went out

After a rebuild, sign-offs answer 503 until a node has made the feed log, the embargo schedule and the stories'
sign-offs agree. Whatever any of them still has is published again.

**How it showed.** A tester of the operator's tools killed an embargoed release while one home of its story was
down. The other two lost their disks. The kill was still in the feed, on three other disks, but customers got
the release when its embargo ended.

**Cause.** Only a reader that passed the kill's entry would write it back to the story, and every cursor was
past it.

**Fix.** Each [rebuild](a-guest-outlived-a-recovery.md) gets a new `Feed`, which is closed until a
`FeedRepair` has run (`FeedAfterRebuilds`). It has to be closed from the start: an embargo that ends during the
outage would otherwise be voted out by the first poll. The node that began the rebuild runs the repair, or any
node that cannot reach it. So it does not depend on the command, which only waits for it.

**What is still lost.** A sign-off that neither its story nor the feed has any more, and votes. The repair
[flags what may have gone out](lost-votes-withdraw-what-went-out.md) on those. What a disk that was given up brings back later gets
[another repair](a-given-up-disk-brings-half-a-kill.md).

**Test.** `AfterRecoverTest.theOtherNodesAgreeWithTheRebuiltStories`, and
`FeedTest.whateverPartOfTheWireIsLostARepairBringsBackFromTheRest`.

**Cost.** Availability. After a rebuild the whole wire stops, kills too, until every shard has two homes and the
repair is done. That reads every sign-off, one story at a time. It took a few seconds at most for 130. For 1,000 on a busy
machine, with the repairing node killed meanwhile, it took under 20 s. Larger feeds were not measured.
