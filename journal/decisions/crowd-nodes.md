# A crowd gets as many nodes as it needs

A story's laptops are steered to one node for every 110 of them, and to at least nine, and a crowd's typists to its homes. A node that
serves several busy crowds sends to each every 50 ms.

## The problem

Laptops land on any node, so every node followed every big story. Each follower keeps the story in memory and handles each of its keys.
On 300 nodes, 24 big stories would have made 7,200 followers, so adding nodes would have added work.

Packets to laptops are the other cost. They are [two thirds of an I/O thread](laptops-sockets.md), and the old rule for a batch's delay
gave about 21 ms to a node with five crowds.

## The options

- **Stay spread.** This is what [we chose before](many-nodes.md), after gathering had made fifty backlogs five times slower. The cause was never found.
- **Gather on as few triples as 256 laptops a node allow.** That was the design that lost. It put a story of 200 on its three homes alone.
- **Gather, but never on fewer than nine nodes.** Chosen. `reconnect` runs on nine nodes with fewer than 256 laptops, so no rule here moves
  its laptops off a node for being outside. A laptop is advised only when it has sent no offer for 300 ms and the node holds none of its edits back, so a move does not cut an upload.
- **First fit, with no count.** Not built: all nodes would see the same room at once.

The count travels in the question that nodes already asked each second, which gained one number each way. The lost design had put it in `Pace` and `Flush`, which every story pays for.

The 110 is an estimate: following 675 keys a second at about 10 µs each costs a node what some hundred readers do. We did not tune it.

## The counts

`CrowdNodesTest` has 300 laptops open one story through any node, and 20 of them type one key a second. These are simulator counts, on the busiest node.

| Nodes | Followers | The story on all nodes, kB | The story's messages a second | Other messages a second | Nodes with a link to it |
| --: | --: | --: | --: | --: | --: |
| 15 | 9 | 354 | 514 | 335 | 14 |
| 30 | 9 | 352 | 512 | 401 | 29 |
| 300 | 9 | 352 | 517 | 1,235 | 299 |

So the story costs the same on 300 nodes as on 30. The links do not: each further node costs every other three messages a second.
The last row takes eight minutes and 6 GB, so the suite compares the first two.

The next counts are for nine simulated nodes and two stories, each with 270 laptops of which 50 type 3.3 keys a second. Work takes no time there. *Without* is the same code with no story
counted as a crowd, so it has neither typists on homes nor the period. In the last two columns the first story's leading home is killed.

| | Batches to laptops a second | All messages a second | Calm: worst saved, ms | Calm: worst seen, ms | Kill: worst saved, ms | Kill: worst seen, ms |
| --- | --: | --: | --: | --: | --: | --: |
| Without | 67,100 | 78,200 | 10 | 17 | 25 | 30 |
| With | 12,100 | 21,100 | 10 | 60 | 26 | 107 |

**A reader who moves can wait two periods.** In the two worst cases one laptop was late, and it had just moved to a guest. The likely cause is that a guest's read quorum waits for the homes' next batch.
Having a home send its batch to the nodes when one probes it should halve that. It was not tried.

The period alone takes a reader from 146 batches a second to 20 (`SeveralCrowdsTest`, on three nodes, where no laptop can move). A loaded real node
has slower saves, and so had longer periods already: its gain is smaller. Typists on homes were not counted alone.

## Links still grow with the cluster

Every node dials every other. Links on demand were not built, because they change rules of safety, and not only of cost:

- The news that a node has started again is passed to every node, since any may hold its stale votes (R15).
- Every greeting says how far the caller remembers the other's disk, and a starting node waits for its peers' greetings or their silence (R11, R18).
- Revocations go by gossip over the same links.

The design would be to keep links to the triple, the witnesses, the progress monitors and the homes of open stories, and to close any other after a minute unused.
A link that closes must forget all that its peer said, as a lost one does. Gossip would then need a graph that stays connected while a rack is down, such as the same place in the next
two triples. The model must get the feature first.

## What went wrong

- **We blamed those 107 ms on the dead leader**, for whose flush the other nodes waited two periods. We had them wait at most 15 ms beyond one, and send at once when a late flush comes.
  In `FanOutTimerTest`, at a period of 40 ms, the worst wait fell from 99 ms to 74 by the first change, and to at most 58 by both. The cluster's worst key stayed as it was, and the change (24e5781e) was [undone](../bugs/tests/one-seed-judged-a-lossy-rack.md).
- **Typists moved too slowly** when only those who happened to be in a pause were advised. A tenth were left after 25 s. Advice now waits up to 3 s for the pause.
- **Laptops ignored 94 of 239 pieces of advice** in a calm simulated cluster, because they thought their node overdue at that moment. With 10 s before a laptop was asked again,
  a few kept five extra nodes following for a minute. They are now asked again after 3 s.
- **The first test took 280 s**, since it timed every key on 300 real replicas. It now only counts.

## Small stories

A node passed its laptops to a home only if it had three or fewer, so that 30 nodes could not overfill one home. On three nodes that left every story of a dozen people
on all three homes, which then all follow each other closely. The bound is now the home's 64 divided by the number of nodes, and still at least three.
