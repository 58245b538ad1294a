# Which waits safety forces, and which it does not

Two of the stalls that remain are forced, and we give the proofs. The others have cures that we did not build, so they stay open bugs.

A, B and C are a shard's homes, each in the rack of its letter. The proofs are by reasoning, and an independent tester has read them. Each covers only the case that it names.

## Forced

**A reboot while another home is down, with no witnesses.** In one run, A and C save an edit while they reach only their witnesses. C and the witnesses of both die, and A goes back to a snapshot.
In the other there is no edit, the same nodes die, and A reboots. A, B and every node that they reach have the same disks in both. An answer would be old in the first, so there is none in the second.
It is the same with a whole rack down: let A and C save while rack B is cut off, so that only rack C notes A's pledge, and let rack C die.

**A rack that is cut off just after a witness died, with two nodes a rack.** Rack B is cut off, and C's neighbour is dead. So A and C reach only A's neighbour.
Suppose that they save an edit. C dies, rack A goes back to its snapshots, and all other nodes start again. Every living disk is as after a power cut that came before the edit, and cost C.
That must be answered with no operator, and the answer lacks the edit. So one of three must go: saving here, answering after such a power cut, or surviving a rack's snapshots while a node is down. The second is a far likelier fault, and the third loses an edit.
No promise names a rack's snapshots, but [the limits](../../docs/limits.md#disks-and-machines) call for care only with snapshots in two racks.
[The bug's entry](../bugs/replication/a-rack-cut-off-just-after-a-witness-died.md#no-safe-rule-exists-with-two-nodes-a-rack) has this proof in full.

## Not forced

[Three pairs of witnesses](three-pairs-of-witnesses.md) and [tentative votes](tentative-votes.md) have since ended four waits that this table had.

| Wait | The cure | Why it is not built |
| --- | --- | --- |
| A suspended machine is not cleared, though its witnesses answer | Have them check its trail of writes, as after a reboot. | A running node keeps no trail in memory. We did not try it. |
| A clone, or a write whose firm vote crossed its cancellation, while a home is down | [Ballots in two rounds](../bugs/replication/clone-waits-for-the-third-home.md). The write's ledger is not enough: the dead home may have pledged the plan, and homes follow a pledge whatever a ledger says. | It changes every rule for a home that is copying, and a mistake saves words twice. |
| A lost disk after a newcomer was given up | [Placements that name every former home](../bugs/replication/a-disk-lost-during-a-move.md) | The model has no fifth node to check it with. |
| A blackout while a node rejoins with an old copy, after which a fellow home stays down | Count cleared homes as its sources. | The model has no such node that reboots. [It is now rarer](../bugs/disks/a-returning-node-rejoined-too-soon.md). |
| ZooKeeper with one host dead, one empty and one behind | Let the two elect, and forget what only the dead one had. No text is lost by that (R13). | It can give one number to rival placements, after which one lost disk stops a shard. Today only replacements wait. |
| Two retirements across a cut, whose one common node loses its disk | An empty node counts towards the majority only once it has heard every other. | Five nodes, of which two are dead for good and one is empty, look the same, and could then retire neither. |
