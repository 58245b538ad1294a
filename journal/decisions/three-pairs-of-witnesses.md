# Three pairs of witnesses go by majority

A node that can find three pairs of witnesses needs two of them to note a write, and two to clear it. So a rack and one more node may fail together, and a power cut may cost a home and a witness.

## The problem

With one pair, [a rack that was cut off just after a node died stopped a shard](../bugs/replication/a-rack-cut-off-just-after-a-witness-died.md), even on 30 nodes. So did two witnesses that died together, as they do when a triple dies.
No list can change until the old one has witnessed that, so the wait lasted until a node was back.

## The options

Whoever clears a node must include somebody who noted each write. To outlive a rack and one more node, every set that can clear must therefore have two nodes in each other rack.

| Option | Verdict |
| --- | --- |
| Any of four notes a write, and all four clear | A power cut that costs two machines stops twice as many shards. |
| Who clears depends on the home's source | [Our first such design was unsafe](pairs-of-witnesses.md#the-options) once a shard moved. |
| Any two of six note, and any five clear | It does no more than the next, and pairs would have to go. |
| **Two of three pairs note, and two clear** | Built. It is one line of `WitnessList`, and the list on disk keeps its form. |

We had believed that such a rule needs four nodes a rack. It needs three, since a majority outlives any one node, so the fellow homes can be a pair. They come last, and are asked last.

A list goes by majority if it has three pairs and six nodes. Release 0.4.0 could write such a list in an uneven layout. Every pair noted its writes, so reading it in the new way is safe.

## What it gains and costs

| Case | One pair | Three pairs |
| --- | --- | --- |
| A rack is cut off, and a witness has just died | Stops | Goes on |
| Both of a pair die, and a home is out | Stops | Goes on |
| A power cut costs a home and a witness, with four or more nodes a rack | Stops | Goes on |
| A power cut costs two machines of nine, in different triples | One triple stops | Two triples stop |
| Notes for each write that is pledged | 2 | 4, or 6 once they are late |
| A pledge waits for | The first of two answers | The slower of two such firsts |

The fourth row is worse, but needed an operator or a repaired machine before too. With two running nodes in a rack a node has one pair as before, and that stall is [forced](waits-that-remain.md#forced).

Six witnesses that were pinged five times a second took an idle node from under four messages a second for each peer to five, which `LargeClusterTest` caught. So only the first pair is, and any other that owes an answer. All are before the list changes: at first a node replaced one dead pair with another that it had not yet missed.
A busy node sends all six a note twice a second, since a memory that is over 16,384 writes old cannot be checked.

## What the model showed

`three_pairs` gives the model a list in which any two of three clear, and each of the three stands for a pair. `witnesses new_witnesses three_pairs snapshot_a may_stall` holds in 35.8 million states. With `one_pair_witnesses` it leaves a saved step on one disk, as it should.
