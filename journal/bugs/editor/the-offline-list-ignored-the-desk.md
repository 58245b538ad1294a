# Offline, the list showed other desks' stories

**Found by** an earlier review of the page, and listed as a known issue.

**How it showed.** With no network, the filters by desk, assignee and language left nothing out. The page said so.

**Cause.** A stored story's header had only its state and its urgency.

**Fix.** The header has those three fields too, and the list compares them as a node does. They are optional, so the storage keeps its version. While a header that an earlier release wrote is listed, its story stays, and the page names the filter.

**What is left.** Subjects need the desk's tree of topics, and the wire state and For me need what only nodes know. A laptop knows when its copy changed, but not when the story did. Writer and Mine could be stored, but a crowded story's header would then carry hundreds of names at every write.

**Test.** "a laptop's own list is filtered by desk, assignee and language" in `true-messages.test.ts`.
