# Laptops stay where they land, or are steered to a home

A laptop whose story has few readers is redirected to one of that story's homes, while large
audiences stay spread over guests. That gets ordinary keys to the screen 0.8 ms sooner, and takes
12% less of the nodes' processor time.

## The problem

With 30 nodes, nine laptops in ten reach a node that is not a home of their story. Through such a
guest a keystroke costs three offers, nine votes and three streams. Entering at the home where its
readers are, it costs two offers and two votes. Packets are what [limits us](fan-out.md), and most
of those between nodes are for ordinary stories with a reader or two.

## The options

- **Stay.** Nothing to build, and a laptop never reconnects without cause. Commit 87605d9 is this
  side.
- **Steer everybody.** Not built: 1,350 readers on one home is 340,000 writes a second for that
  node.
- **Steer small audiences** (a689d31). A second or two after an open, the node names the story's
  first healthy home, if that has fewer than 64 of its laptops. A laptop with only that story open
  dials it once, and moves if it is welcomed. Large audiences stay spread over guests.
- **Let each guest follow one home closely and the others lazily.** Six packets and no moving. Not
  built then: a paused home would have cost its guests' typists 250 ms. Busy stories [had it
  for a while](pruning.md).

## The figures

Our first runs decided nothing: the machines' speed varied more from run to run than the designs
did, and steering was kept on an argument about packets. These are three full `desk` runs of each on
30 separate servers, in turn, of 6f42cb6 with steering on and off. Times are in ms, for the ordinary
stories.

| | Saved p50 | Saved p99 | Seen p50 | Seen p99 | Nodes' cores | A bare round trip and fsync, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Stay | 3.7, 3.7, 3.7 | 11.2, 9.0, 12.2 | 4.8, 4.6, 4.8 | 17.1, 21.9, 16.0 | 10.2, 10.2, 10.4 | 7.3, 5.5, 5.9 |
| **Steer** | 3.5, 3.5, 3.4 | 10.6, 7.0, 8.5 | 4.1, 3.9, 3.9 | 17.1, 10.5, 12.4 | 9.1, 9.0, 9.0 | 8.0, 4.1, 5.4 |

Steering is 0.8 ms quicker to be seen, and takes 12% less of the nodes' time, in every run. The p99s
lean the same way, but follow the hardware's own p99 as much as the design. It stays.

We had expected more for saving. Once [guests counted their own
votes](fan-out.md#a-guest-counts-its-own-votes), a save through a guest took no more hops than one
at a home.

In `failover` the two do not differ. In one run of staying, the worst save was 103 ms when a rack
was killed and 235 ms when one was paused, and watchers waited 1,690 ms. Steering's two runs had 121
to 163, 190 to 196 and 1,670 to 1,697.

## What it costs

- A typist who changes story about once a minute reconnects that often: 30 handshakes a second for
  the whole desk.
- Behind a single load-balancer address a browser cannot choose its node, and is not steered. By the
  table, it loses little.

## Spreading a large audience again

We later tried [gathering crowds on a few triples](many-nodes.md), and removed that again.

At first nothing did: after a rack had failed and returned, the hot story's readers stayed on the
other two. Now a node with many of a story's laptops asks one other node each second how many it has,
and redirects a quarter of the difference (`AudienceSpreader`). The question makes that node load the
story, and a slow answer is ignored, so nobody is sent to a node that is cold, cut off or overloaded.

We did not build the two simpler designs. A laptop that went back by itself could not know whether
its old node can reach a quorum. A count in the heartbeat would send laptops to a node that has yet to
load two million characters. Laptops behind a balancer cannot choose a node, and are not spread.
