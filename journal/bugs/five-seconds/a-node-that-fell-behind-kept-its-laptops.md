# A node that fell behind kept its laptops

**Found by** the runs on 30 machines, where saves stalled for 15 to 26 s and [we did not find the cause](../../unfinished/leaving-a-slow-node.md). Under twenty desks one node's typical save took 4.4 s, and the worst 18.8 s.

**How it showed.** On one machine, with three real nodes, 4,200 laptops and ten busy stories, one node's core thread shared its processor with nine busy loops for 30 s. The worst save took 15.6 s, and readers were 21 s behind.

**Cause.** A core thread that cannot keep up leaves its peers' replies in their sockets. The votes and edits that it read were 1 s old, then 5 s, then 12 s. Nothing noticed.
Heartbeats were as old, but came in step, so the peers counted as answering. Laptops' pings were answered from another queue. The gap could not help, since most of the work was other nodes' keys.

The node said that it was overloaded, so a typist gave it 10 s for each answer, and a key may wait for two. A reader waits for nothing, and so never left. Busy peers went on steering laptops to it.

**Fix.** [Heartbeats show which node is behind](../../decisions/who-is-behind.md). A node that is seconds behind a story's homes sends its laptops to their standbys, unless those homes are behind too. Nobody steers laptops to it.

**Tests.** `NodeThatFallsBehindTest`. Without the fix its longest save takes 14.1 s.
