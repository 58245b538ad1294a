# A story that did not load stopped its node at every start

**How it showed.** A snapshot had [a gap](../replication/gap-in-a-snapshot.md). Any read of that story stopped
the node, which never refilled.

**Cause.** An entry that could not be decoded stopped the node and condemned nothing, for fear that
a bug would empty all three homes.

**Fix.** Only that story stays out of memory, so the node neither votes nor answers for it, and
`status` counts the shard as short of a copy (`UnreadableStories`). Once two other homes that
are complete say that they can load the story, the node moves its entries aside within the store, and
copies the shard again as after a lost disk. If they never do, nothing changes until `cluster recover`.

**A first attempt** took another home's read quorum as the proof, and asked for it with
`CountAudience`. A second reader found four faults in it:

- A home that had restarted waited for the damaged home's report, and that home for a quorum, for
  ever. With damaged stories in place of wiped disks, 43 of 315 simulated runs stalled. Now 0 of 524 do.
- Two homes, each with another damaged story, both gave up the shard, which then needed an operator.
  A home that knows of damage in a shard now gives no such answer.
- Peers took the question about an internal story, such as the feed, for a malformed message.
- The search index failed on the story again and again, and told nobody. It now has the node load it,
  which also finds a bad sector that only the indexer had met.

**Tests.** `UnreadableStoryTest` and `IndexerTest.aStoryThatCannotBeReadIsReported`.

**Cost.** That story answers 503 on that node meanwhile, and its search is partial. The protocol has
two more messages. If two homes know of damaged stories in one shard, each such story stays on two
copies until `cluster recover`.
