# A few stories full of heavy sign-offs could take a node's whole heap

Decoded sign-offs now have a bound of their own, by weight (`SignOffMemory`). A request waits for room, and a page of the feed keeps only what it lists.

**How it showed.** A tester of the node's memory found it by reading. One editor may sign a story off until it weighs 16 million characters,
which take 64 MB as edits and records. Nine such stories are more than the default heap. With nine at two thirds of that, a customer's second poll
ended a real node.

**Cause.** The last eight stories stayed decoded, whatever they weighed. A page of the feed read all its stories side by side, and kept
each until it ended. Neither was counted anywhere.

**Fix.** Requests together may hold sign-offs that weigh 1/32 of the heap, and one of them counts for at most three quarters of that. A story
under 64 KB is not counted. The stories that stay decoded have the same bound, but for the last, and the collector may take them.

**Test.** `HeavySignOffsTest`. The case with real nodes has not been run to its end since.

**Cost.** Requests for full stories take turns, also for the same one. One that has waited 2.5 s gets 503, or its item is `delayed`.
Kills [now have a room of their own](a-kill-waited-behind-readers.md).
