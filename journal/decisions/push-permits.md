# Permits for pushes

Before each post, a deliverer saves a claim on that revision beside the story's ledger, and a node says to whom it is still to be sent. The turn only spares customers repeats.

## The problem

Old words followed their correction after a restart (1, 2, 1, 2), after a pause (1, 1, 2, 3, 2, 3), and whenever two nodes each granted a turn. Order rested on one process's memory and on a timer.

## Options

Only the last two were built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Agree on the turn in a ledger | An exclusive turn does not tell a successor what was posted. And that ledger's homes could stop all words. |
| A lease from most nodes | Four nodes lose their majority with one rack, and six with one triple. |
| Post only an item's latest revision | It needs no writes. But a correction that an update follows during a takeover, or while a customer is down, would never be posted, and every correction is promised. |
| Save what each customer has had | 200 writes for a flash. |
| Claim each revision once, for all customers | Built first. A customer that was one revision behind when its deliverer died never got that revision, even a correction. |
| **Claim it on its story's homes, for all customers who have had the earlier ones** | Chosen. It is available exactly when the words are. It is still one write, unless somebody is behind. |

## Why it is in order

A claim is written, and then all claims are read. Of two deliverers with revisions q < r, one therefore sees the other.

- The one with q sees r, and leaves q out for all who may have had r.
- Or the one with r sees q, and waits 2.5 s. The other's permit lasts 2 s from its asking, is checked before each 16 KB, and is not renewed.

Its own claims a deliverer answers for from memory. When it forgets an item it draws a new number, so its old claims count as another's.
Revisions from before a restore or a rebuild count as claimed. What remains is [a post that is already on its way](../../docs/limits.md#the-wire).

## Costs

- One saved statement of about 75 bytes for each pushed revision, and one more internal story for each story that is pushed. A push waits for that write.
- The next revision of an item that another run has posted waits 2.5 s, even a kill. Posting the kill at once, and again afterwards, would let old words land between the two.
- After a restore or a rebuild, a customer that was behind gets only the last of an item's older revisions, since claims may be lost.
- The same goes for revisions from 0.2.0, which saved no claims.

## Which revisions may be left out

One page left out only killed words, and another "overtaken" ones too. We keep the stronger promise: a takeover posts every revision that a customer lacks, in order, though a later one is waiting.
It skips one only if the customer has had it. That leaves a revision that the customer keeps refusing. It cannot be both delivered and followed in order by its correction, and the correction matters more.
Likewise a hold matters more than the words that it holds, if those must wait for the customers' records.

## A wrong guess

I first dropped a revision at its first failure if it had been overtaken. The independent check's customers answer one post in fifty with 500, and would have lost corrections. It now takes three refusals.
