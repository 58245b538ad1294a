# Heartbeats show which node is behind

Each heartbeat says when it was sent and how far behind its sender is. A node that reads a story's homes over a second late, while they keep up with their own work, sends that story's laptops to their standbys.

## The problem

Saves on 30 machines had stalled for 15 to 26 s, and [we had only guesses](../unfinished/leaving-a-slow-node.md). We staged it with three real one-core nodes, and `bench election --case desks --desks 10 --scale 0.1 --characters 0`: 4,200 laptops and 4,280 keys a second.
For 30 s, nine busy loops shared a processor with one node's core thread. A [trace](who-is-behind-trace.txt) counted each second's messages, the age of each peer's answers, and why laptops left. Every stall of over five seconds was one of these.

| What waited | For what | Longest seen, s |
| --- | --- | --: |
| A key | Votes that lay unread in the node's own sockets. The laptop allows 10 s for each answer, and a key may wait for two. | 15.6 |
| A reader | Edits in the same sockets. A reader waits for no answer, so it never left. | 21.2 |
| An open | Reports in the same sockets. Peers went on steering laptops there. | 11.0 |
| A key, on six nodes that all lacked processors | [Moves from a well node to slow ones](../bugs/five-seconds/a-well-node-sent-its-laptops-to-slow-ones.md), and their handshakes | 8.1 |

The backlog grew by 0.4 to 0.6 s each second, and was read within 2 to 6 s of the loops' ending. Twenty desks fit the first row: one node's typical save took 4.4 s and its worst 18.8 s, just under two answers of 10 s.
Our earlier guess, that downloads of big stories fed the stalls, was not needed to explain them. These runs had no long story, so they do not rule it out.

## The options

- **Less patience on the laptop.** It would not move readers, or tabs of 0.4.0, and when all nodes are overloaded every move adds work.
- **The age of a ping's answer.** It does not say which end is slow. When all nodes fall behind, each would take itself for the only one, and laptops would circle.
- **A bound on the sockets' buffers.** The backlog would only move to the sender.
- **The time on the way, by the sender's clock.** We chose this. Prompt answers keep the two clocks' offset right, since no wait is longer than its round trip. The rule is for each story, because on 30 nodes only a few sockets are clogged.

A [share that falls by sixteenths](../../docs/operate/running.md#when-the-cluster-is-busy) comes first where a node is merely slow. It needs answers from the other nodes, which a backlog delays, and it did not fall in these runs.

## What each step gained

Each row is one run, on a machine that was busy with other work, so only large differences count. Times are in the hot stories, but the worst are of all stories.

| Nodes | Saved p99, s | Seen p99, s | Worst save, s | Worst sight, s |
| --- | --: | --: | --: | --: |
| Before | 8.0 | 15.7 | 15.6 | 21.2 |
| The node sends its laptops away | 1.3 | 1.6 | 11.9 | 16.3 |
| Nobody steers to it, with colleagues' changes, beside the whole test suite | 1.5 | 6.9 | 14.1 | 13.9 |
| A heartbeat's wait at its sender is left out | 1.0 | 1.3 | 3.9 | 3.9 |

In the second row the worst keys were probably those of laptops that had just been steered to the node. In the third, the slow node's turns of over a second made its peers seem behind too, which excused it until its backlog was 5 s.
No typist waited 2 s without being told, in any run after the first. The first seemed to show 9.9 s, because light laptops reminded their user only at a key.

A laptop gives a busy node 10 s from its welcome, even after `Elsewhere`. So a typist who has just come is also refused, which ends that patience after 3 s. In the simulator this is what keeps the longest save under 4 s. We did not time it on real nodes.

## What remains

- A key may still wait about 4 s, which is the time for the backlog to reach a second and be noticed.
- A reader who came in the last 10 s stays for the rest of them.
- If two of a story's homes are behind, its laptops stay, since no other node could save sooner. With two slow homes the worst save took 6.5 s before these changes, and we did not repeat that run.
- All of a node's laptops move within about two seconds, as if it had failed.

The tests are `NodeThatFallsBehindTest` and `PeerBacklogTest`.
