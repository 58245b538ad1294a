# A rack that is cut off just after a witness died can stop a shard

With three or more nodes a rack this is fixed, by [three pairs of witnesses](../../decisions/three-pairs-of-witnesses.md). With two it is a stated limit of promise 14. Nothing is lost, and the shard goes on when the rack or the witness is back.

**Found by** the simulator's check that two racks answer without the third. Seeds 61001009, 91001672, 94002692 and 95020318 failed it in release 0.3.0, and 91000531, 91000859 and 91002183 before that.

**How it shows.** Two sound homes answer a read with "not now", five seconds after the cut.

**The cause.** One of a home's two witnesses is dead, and the other is cut off before the first has been replaced. So nobody notes that home's pledges.

**Why it is not fixed everywhere.** With two nodes a rack, safety forces the wait. With more it does not. Seed 94002692 showed it on nine nodes, with 0.9 s between the death and the cut. `DeadWitnessTest` stages that on 9 and 30 nodes, and fails with one pair.

**The test** is `WitnessesTest.twoRacksAnswerThoughAWitnessDiedJustBeforeTheThirdWasCutOff`, which is expected to fail. Without the death, the same scene gets its answer.
It is staged, since any change to the protocol makes a seed another run.

## No safe rule exists with two nodes a rack

A, B and C are the homes, and A2, B2 and C2 their neighbours. No protocol, with witnesses or without, has all three of these:

1. A, A2 and C save an edit though the other three have just gone silent. This is what the test asks for.
2. After a power cut that costs C, the other five answer with no operator (promise 14).
3. No answer is old after one rack is put back from snapshots while a node is down.

| Moment | The first run | The second run |
| --- | --- | --- |
| A second before T | C2 loses its power. | The same |
| T | Rack B loses its power. Snapshots are taken of rack A. | All lose their power. |
| Later | By 1, an edit is saved. Only A, A2 and C have heard of it. | |
| Then | C dies. Rack A goes back to its snapshots. | C dies. |
| Last | The five start. | The same |

The five have the same disks and clocks in both runs, so they do the same. By 2 they answer in the second, without the edit. So they do in the first, which breaks 3.
A rack that has lost its power looks to the others like one that is cut off. The proof holds however long before T that C2 died, if 2 is to hold then too.
Today's rule gives up 2 for A once its witness has been silent for 5 s, and then has 1. A shorter time would narrow the window, but C2 can die at T itself.

Giving up 3 would be easy: let A2 be a third witness. But [the nodes of one machine are in one rack](../../../docs/operate/installing.md#several-nodes-on-one-machine), so A and A2 may share a disk.
One snapshot of one disk would then give old text, against promises 2 and 12. We keep the stall.

`WitnessesTest.anEditThatTheySavedWouldBeMissing…` stages the first run. The edit is not saved, and the five answer without it.

**So the simulator's check asked too much of six nodes**, and a long enough search would always fail it. It now [waits for the witness to be replaced](../../decisions/simulator-allowances.md) before it cuts.

## Two seeds, traced in release 0.3.0

| Seed | Nodes | What happened |
| --- | --: | --- |
| 61001009 | 9 | The witnesses of `n7b` were `n0a` and `n2c`. `n2c` died at 2.10 s, and rack A was cut off at 2.53 s. At 3.0 s `n7b` asked `n5c` too, but no new list counts until the old one has witnessed it. |
| 91001672 | 4, and 4 more that replace others | `n4b` died at 5.16 s, and `n0a` and `n3a` at 6.22 and 6.26 s. From then on the notes of `n5c` reached only `n6b`, a fellow home. So its placement of 7.7 s, whose replaced home was dead too, was never witnessed. That takes no cut, only three deaths in about a second. |

`DeadWitnessTest` stages both. It shows that two racks answer once the witness has been replaced or given up, and that the shard goes on by itself when the rack, or one witness, is back.

## With three or more nodes a rack

The proof fails there, since rack C has another node, C3, that can note the write. We first looked at these cures, and built none of them.

| Rule | What it costs |
| --- | --- |
| Any of B2, B3, C2 and C3 notes a write, and all four clear A. | A power cut that costs two machines stops about twice as many shards. That is likelier than a cut within 1.5 s of a death, and can need an operator. |
| A write needs one of B, C2 and C3, and one of C, B2 and B3. With B as its source A is cleared by C2 and C3, and with C by B2 and B3. | Two witnesses still do. But clearing would depend on the source, and [our first such design was unsafe](../../decisions/pairs-of-witnesses.md#the-options) once a shard moved. A lost rack would take both of a pair, so the list could not change until it is back. |

The second looks best, and would replace most of R18 and its record on disk. A mistake there gives old text, where today's fault is a wait that ends by itself. So we left it.

A second look, with the same result, added two more.

| Rule | What it costs |
| --- | --- |
| Six witnesses, three in each other rack. Any two note a write, and any five clear. | It is better than today on both sides, but needs four nodes a rack, so it does nothing for nine. One seed in 300 has that many. |
| Replace a witness as soon as its connection is reset, and not after 1 s | It would have saved seed 61001009, but no power loss. When all nodes are killed within moments of each other, lists would change just before they are needed. |
