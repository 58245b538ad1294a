# Built and taken out: laptops that leave a slow node

We built a rule that sends laptops away from a node that alone is slow, and a bound on such a node's gap. On three nodes they cut the saved p99 from 1,522 ms to 97, but **on 30 machines under ten desks they raised it from 1,457 ms to 2,445**, so we took both out.

[A later design](../decisions/leaving-a-slow-node.md) is in the product. [The patch](leaving-a-slow-node.patch) has both, with their tests and docs. [A second patch](leaving-a-slow-node-gap-only.patch) has the bound alone. Both apply to 3739c673. [A later design](../decisions/leaving-a-slow-node.md) was kept.

## The problem

[Under ten desks](../runs/separate-machines-in-0.4.0.md), one machine whose host withheld 30% of its time kept all its laptops, made them wait 1.5 s between offers, and set the cluster's p99.
A node beside four busy loops shows the same on one machine. Its gap stays at 1,500 ms while its queue's wait is 12 to 106 ms, because no gap ends that wait. On 30 nodes only a sixth of the edits that a node saves are typed on it.

## The design

- A new message, `Load`, goes ahead of a heartbeat when it has changed. It has the node's *share* in sixteenths, whether it has room, and whether it is overloaded.
- After 3 s of shedding, while a fellow home and most peers have room, the share falls by one each second. It rises by one for each 5 s with room, and a relapse doubles those seconds, up to 80.
- A small story needs some number of sixteenths, by its hash, so its laptops stay together. A crowd needs all sixteen. Nobody is steered to a node whose share leaves their story out, and a node without room sends such laptops `Nearer`, but not during an upload.
- The gap is at most four times the wait, unless half the other nodes are overloaded too.

## One machine

Each row is one run of `bench election --case desks --desks 1 --scale 0.4 --characters 20000 --nodes 3`, with a core for each node. Four busy loops joined one node's core 25 s before the 30 s that were measured.
The machine was busy with other work, and the generator was 20 to 45 ms late at p99, so all these runs are void and only large differences count.

| Nodes | Hot, saved p99, ms | Hot, seen p99, ms | Others, saved p99, ms |
| --- | --: | --: | --: |
| Before (50b17c63) | 1,522 | 1,912 | 1,029 |
| The same again | 1,547 | 1,955 | 1,301 |
| The bound alone | 631 | 689 | 580 |
| Leaving alone | 84 | 114 | 104 |
| Both, in a draft that stopped sending laptops away too soon | 121 | 157 | 199 |
| Both | 97 | 143 | 115 |

In the simulator, with nine nodes and 450 laptops, the slowest key took 1,400 ms with the bound alone, and at most 100 with both. Five of that scene's seven tests fail without leaving. 350 random seeds passed.

The bound has a price when every node is overloaded. These are runs of `bench saturation --holds 500 --times 1,4 --seconds 15` with three nodes on one core, at four times the load.

| Nodes | Saved p50, ms | Saved p99, ms | Worst hold or kill, ms |
| --- | --: | --: | --: |
| Before | 556 | 1,601 | 1,862 |
| The same again | 612 | 1,579 | 2,773 |
| The gap always bounded | 1,181 | 2,138 | 6,196 |
| Bounded unless half the others are overloaded | 718 | 2,259 | 2,988 |
| The same again | 859 | 1,845 | 2,907 |

The exception should have made the last two rows equal to the first two, and we do not know why it did not. That build also had other changes.

## Thirty machines

Each row is one run of ten desks. The hosts withheld different amounts in each.

| Nodes | Saved p99, ms | Worst save, s |
| --- | --: | --: |
| Before | 1,457 | 3.3 |
| A draft of both, with shorter stories | 733 | 14.7 |
| Both, with stories of full size | 2,445 | 26 |

Both runs with leaving had stalls of about 15 s or more, and none of five without it had. Later, release 0.3.0 stalled for 14.5 s under ten desks, and the final nodes for 19 s under twenty, so leaving is not the only way to such a stall. The bound alone was never timed there. **We did not find the stalls' cause.** The nodes' metrics, sampled every 5 s in the first and last of these runs, show the following.

- **A slow node was not alone.** Within 45 s of the first key, nine nodes had lowered their share, and later twelve. Their laptops went to nodes whose core thread was already at work or waiting for a processor for about three quarters of the time.
- **The crowds were uneven before any of this.** By the memory of their stories, four triples followed all ten big stories in the run without leaving, and three followed one or two. `CrowdNodes` takes the homes of consecutive shards, whatever they serve already.
  Those four triples had 3,300 to 3,900 connections a node, against about 2,000. With leaving, their well nodes went up to 4,650.
- **The first step is far too large.** A crowd needs all sixteen, so a node that fell only to 15 gave up every crowd, and went from 3,600 connections to 2,600. With its thread over 80% it never rose again. Our scene had one crowd, and did not show this.
- **Many nodes downloaded big stories under load.** Moving itself was cheap: for the first 45 s the cluster saved its usual 300,000 edits a second. Then came two bursts, of up to 750,000 and 1,330,000.
  In them, the stories in memory on the other six triples grew in steps of about 14 MB, which is one big story, until most of those 18 nodes had all ten. A minute later they had dropped them again.
  A node saved over 200,000 edits between two samples 83 times, against 3 times without leaving.
- **A node that had been left still did most of its work.** One with a share of 0 and 106 keys a second kept over 1,000 connections and seven or more big stories.

Our guess is that the downloads follow the stalls and then lengthen them. A laptop gives an overloaded node 10 s more before it leaves, and may then dial any node, which must first download two million characters.
A census that counts moving laptops twice could also have widened the crowds' nodes. Neither was reproduced.

## What stands in the way

1. The scene needs 30 nodes, ten crowds, long stories and processors that take time, with a third of the nodes near their limit. Ours told one node of a wait, and gave the others unlimited room. So did three real nodes, where every node is a home.
2. Crowds should be spread evenly over the triples first. That may matter more than leaving does.
3. A crowd must leave by sixteenths too, and a taker must say how many laptops it has room for.
4. The stalls must be explained, starting with the laptops' 10 s of patience. [They since have been](../decisions/who-is-behind.md).
