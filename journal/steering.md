# Laptops stay where they land, or are steered to a home

## The problem

With 30 nodes, nine laptops in ten reach a node that is not a home of their story. Through such a guest a keystroke costs three offers, six votes and three streams, and one more hop. Entering at
the home where its readers are, it costs two offers and two votes. Packets are what [limits us](fan-out.md), and most of those between nodes are for ordinary stories with a reader or two.

## The options

- **Stay.** Nothing to build, and a laptop never reconnects without cause. Commit 87605d9 is the present code with steering turned off.
- **Steer everybody.** Not built: 1,350 readers on one home is 340,000 writes a second for that node.
- **Steer small audiences** (a689d31). A second or two after an open, the node names the story's first sound home, if that has fewer than 64 of its laptops. A laptop with only that story open dials it once, and moves
  if it is welcomed. Large audiences stay spread over guests.
- **Let each guest follow one home closely and the others lazily.** Six packets and no moving. Not built: a paused home would then cost its guests' typists 250 ms, and today costs them nothing.

## What we know

**The gain is argued from packet counts, and not yet shown.** Each row is one full `desk` run on the same 30 servers, whose speed varied more from run to run than the designs did.

| | Other stories: saved p50, p99 | seen p50, p99 | Floor p50, p99 | Nodes' cores |
| --- | --- | --- | --- | --: |
| Stay (87605d9) | 4.8, 9.0 | 5.5, 12.9 | 2.0, 4.3 | 12.7 |
| Steered, sending at once (54db147) | 5.0, 11.9 | 5.7, 18.3 | 2.6, 7.1 | 13.2 |
| Stay (the baseline) | 6.7, 17.3 | 8.5, 22.1 | 2.7, 7.3 | 13.5 |
| Steered (3b3d963) | 5.6, 16.3 | 6.9, 19.6 | 5.4, 17.2 | 14.7 |
| Steered (3b3d963) | 5.7, 15.2 | 6.7, 24.2 | 2.4, 5.7 | 13.6 |

Times are in ms. Three earlier steered runs, with a small hot story and an hour's better weather, had a saved p50 of 3.6 to 3.8 ms and took 8.4 to 8.8 cores. Steering is kept for now, because the last three rows were run one after another and it was
1 ms quicker there, and because the packets that it saves grow with the laptops. It should be settled by alternating runs on quiet machines, with `failover` and `capacity`, which were not run for staying.

## What it costs

- A typist who changes story about once a minute reconnects that often: 30 handshakes a second for the whole desk.
- Behind a single load-balancer address a browser cannot choose its node, and is not steered.
- Nothing spreads a large audience again. After a rack has failed and returned, the hot story's readers are on the other two until they next reconnect.
