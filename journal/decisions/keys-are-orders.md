# A change of keys is an order

`keys use` and `keys drop` gossip the ids of the keys that sign and that are dropped, and a node obeys that before its file. So a silent node is fenced by the same news that fences it after a revocation, and one dead node does not keep an operator from dropping a stolen key.

## The problem

The commands asked each node which keys it had, and went on without those that did not answer. [A paused node kept a dropped key](../bugs/access/a-silent-node-kept-a-dropped-key.md), and [another refused the new one](../bugs/access/a-node-without-the-new-key-gave-401.md).

## The options, by reasoning only

| Option | Verdict |
| --- | --- |
| Fail while any member is silent | It is the least code. But a thief who has stolen a machine has made it silent, and the key could then never be dropped. |
| Send the new ring to the nodes | A thief with the old key could ask for the new one. |
| Have each node publish the ring in its own file | A node with a stale file could publish an old signing key last. With one entry for each key, a rolled-back file would leave every node unready for good. |
| **The command gives an order of ids** | Chosen |

## Details that mattered

- The file lists the ids that it has dropped. Otherwise a second `drop`, after a failed first, would not know what to order.
- A dropped key cannot be taken back, so only a token that proves a current key may give the order. An admin's ordinary token gets 403.
- A node whose keys are all dropped makes up a key that nobody has. It is then cut off until it gets the file.
- A command's token for one request needs no news, so that an operator can mend a node that is alone. That would have let the thief in on a node that had just woken. The exemption now holds only for the signing key and newer ones.
- A token names its key with a checksum. Without that, a mangled token would now and then get 503 in place of 401.

## What it costs, and what remains

A token is about 33 characters longer. `use` and `drop` need nodes in two racks, where they had worked on a stopped cluster.
A node that was silent from before `keys add` until after `keys drop` can reach no other, and so never hears. It serves no ordinary token, but whoever has the old key can still read that one disk through it. That is no more than stealing the disk.
