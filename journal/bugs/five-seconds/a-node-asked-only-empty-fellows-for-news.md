# A node asked only its two empty fellows for news

**Found by** the simulator, in seed 104018317, which was the one failure among 30,000 new seeds.

**How it showed.** Two nodes of one triple had lost their disks, so its shards waited for an operator. The third node then saved no key at all, even in the stories of other homes, and its laptops stayed with it. Nothing was lost.

**Cause.** An offer waits for news from another rack. A node asked two peers for it, its fellows first, and chose others only when one stopped answering. The answer of a node that has caught up on nothing is rightly no news, and these two could never catch up.

**Fix.** When both of those peers may know nothing, the node chooses again, and prefers peers that have caught up. What counts as news has not changed.

**Tests.** `UnawareNodeTest.aNodeWhoseFellowHomesHaveBothLostTheirDisks…`, which failed before the fix.
