# A lost question for news was repeated only to empty nodes

**Found by** an audit that read [an earlier fix](a-node-asked-only-empty-fellows-for-news.md), and shown by that fix's second reader in the simulator.

**How it showed.** Both of a node's fellows had lost their disks. If its connections to the other nodes were reset while a key waited for news, that key stayed unsaved.

**Cause.** Each tick forgot whom to ask, and the choice passed over empty peers only if the last choice had been two of them. The tick's own retry was always the first choice.

**Fix.** One call makes both choices.

**Test.** `UnawareNodeTest.aNodeWhoseFellowHomesHaveBothLostTheirDisks…`, with its question lost.
