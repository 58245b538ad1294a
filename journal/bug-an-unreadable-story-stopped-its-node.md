# A story that did not load stopped its node at every start

**How it showed.** A snapshot had [a gap](bug-gap-in-a-snapshot.md). Any read of that story stopped
the node, which never refilled.

**Cause.** An entry that could not be decoded stopped the node and condemned nothing, for fear that
a bug would empty all three homes.

**Fix.** Only that story stays out of memory, so the node neither votes nor answers for it, and
`status` counts the shard as short of a copy (`UnreadableStories`). Once another home has a read
quorum for the story, two others are known to have it. The node then moves its entries aside within
the store, and copies the shard again as after a lost disk. If no such quorum comes, nothing changes
until `cluster recover`.

**Tests.** `UnreadableStoryTest`.

**Cost.** That story answers 503 on that node meanwhile. Only a load finds such damage: until one,
the search index of that node keeps failing on the story.
