# After a rebuild, one story that did not load kept the whole wire closed

The repair now leaves such a story out. Only that one answers 503, until it loads and has been repaired by itself.

**How it showed.** By reading [the repair](../replication/a-recovery-undid-a-kill.md), and then with real nodes whose heap was too small for one
story's sign-offs. Every sign-off and every poll got 503 for as long as that lasted.

**Cause.** The repair reads each story's sign-offs, and tried each read until it worked.

**Fix.** It gives up on a story after three reads, and on at most 16 stories. Those are named in `orders.json` and stay closed on every
node, since they may have lost a kill. Their items are `delayed` in the feed. The node that left one out tries it again every few seconds,
as does any node that cannot reach that one.

**Tests.** `UnloadableSignOffsTest`, and `FeedTest.aStoryThatARepairLeftOutGetsItsKillBackLater`.

**Cost.** Each such story adds 9 s to the repair, and reading the whole feed once more when it loads. A backup fails until then, as it
would on that story anyway. A node of an earlier build does not keep the story closed.
