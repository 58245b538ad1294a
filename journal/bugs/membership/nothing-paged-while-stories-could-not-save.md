# Nothing paged while eight of twelve stories could not save

**Found by** an independent tester, who installed six nodes as a new operator would, with a real Prometheus and HAProxy.

**How it showed.** One node was dead, and another rack's node had a new disk. For 130 s there were only two tickets, and the first page would have come after 30 minutes.

**Cause.** The alerts described causes: two racks with a node down, or a node that saves nothing at all. This outage had neither.

**Fix.** `QuillhouseStoriesCannotSave` pages on what users feel. Each node already reads an empty story from each set of homes once a second, and now counts the sets that are out of reach or do not answer. The rule takes the median of the nodes, since one that is cut off finds all homes silent. Three nodes have one set and no such reads, so there the rule goes by the number of copies in sync.

**Test.** `SilentHomesTest` has the figure. The rule itself was run only by the tester's script, with a real Prometheus.
