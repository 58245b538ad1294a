# A restore is a merge

After a restore, a laptop returns the original edits of any author, and a node takes them only against a
receipt that the old cluster issued with each delivery. No saved edit is ever made again, so all the code that
remade and mended lost words is gone.

## The problem

A restored cluster lacks what was saved after the backup, and laptops still have it. A node took from a laptop
only its own user's edits. So a laptop whose words were typed after a script's lost edit waited some seconds,
took the lost steps out, and made its user's words again under new ids. Two laptops could do that at once. So they
left notes, proofs and orders for each other, and *mended* what had crossed.

That grew to about 3,200 lines in two languages, and each fix bred another case. Six kinds of wrong text were
still open: words swapped for good, words left behind by a move, both doubles deleted, a deleted word that stayed, and a
reporter who could make a colleague's laptop delete letters. All had one cause: a character had several ids.

## The options

| Option | Result |
| --- | --- |
| Trust laptops after a restore | Anybody could write in anybody's name, which breaks promise 16. |
| Take turns at remaking | Keeps the notes, and their bugs. |
| A receipt on some deliveries | In a model, with receipts on half of them, a laptop was stranded in 53% of runs. |
| **A receipt with every delivery** | None was stranded in 5,000 runs with 17,456 restores. |

A receipt is 8 bytes of HMAC over the story, the author, a count and the author's checksum at that count. Nodes
keep that checksum already, for votes. The checksum is a keyed sum and not a cryptographic hash. It never leaves the
nodes, so a forger must find a collision blind. That is unproven, though R5 rests on it too.

**The acknowledgement has no receipt.** A typist gets each key back in the stream, with its receipt, and needs none
to return her own user's edits. One tag took `bench train` from 29.3 to 34.0 bytes a key, where keys
share offers. A key that travels alone pays all 8 bytes, so a second tag would leave little or no room under the target of 40.

## How a node takes a return

A receipt can be checked only after its last step, and a node must take nothing before that. The steps may be a
whole story.

| Option | Why not |
| --- | --- |
| One HTTP request, spooled to disk | A second way in, with its own limits and access rules, which the simulator does not run. Both laptops would need an HTTP client. |
| Keep the batches in the node's memory | A large story would never fit a user's quota. |
| Laptops keep a receipt for every page | Tabs would have to merge lists, and each cut must be causally closed. |
| **The node fetches twice** | It costs a second upload, once after a disaster. |

The first pass sums the steps, and keeps 8 bytes for each batch. The second hands each batch that is unchanged to the
ordinary admission. The laptop only answers fetches, so the hard part exists once, in Java.

Returned edits meet the story's limits (R17) like any others. They fitted before the restore, so they are refused only if the
story has filled since. An exemption would have needed a flag on every forward.

## What was measured

These are single runs on four cores of a busy machine, with three real nodes.

| Case | Result |
| --- | --- |
| A reader's closed copy returns 2 million pasted characters and 24,840 keys by 30 typists | 7.3 s, with the same text |
| Those 30 typists return it at once, and a node is killed 3 s later | All equal 7.5 s after the kill |
| Two disks are lost, and `cluster recover` gives an old text | One laptop brought back a colleague's words too |
| 1,000 simulated runs with random restores, half with a forger and power cuts, half with lost keys | Nothing lost, doubled, swapped, undeleted or forged |

The tests caught three planted bugs: no comparison of the tag, none of the second pass, and a compaction that forgets receipts.

A return is as slow as its history is deep. R6 lets an edit in only once what it needs of others is saved, so each
turn between typists costs one save. An hour of a crowded story would take minutes, and that was not measured.

We long believed in one more gap: that a laptop whose line breaks inside a large transaction has no receipt for that author's edits just before it.
After an independent audit listed it, we had nodes send those edits in a chunk of their own. The test for that, `CatchUpReceiptsTest`, passed without the change too,
so we took the change out. Pages and live batches already end before a transaction that they cannot hold, and a laptop applies each before it takes the next one's receipts.

## Wrong guesses

- **One receipt for each author.** A newer cluster's receipt would replace an older one's. If the operator then restores
  the same backup again, the new cluster has only the older key. So laptops keep one for each author and cluster.
- **"The story has changed" means that the laptop lacked something.** After one reconnection it lacks nothing. The
  rule is now that the story has a step which no earlier cluster's true receipt covers. That needs no clock and no record of the restore.
- **Take a delivery's receipts once it is applied.** A watched story applies a chunk in slices, and a key can be
  stored between two. So receipts are written with the first write, and count once the replica has their steps.
- **Let the node hold edits that build on lost ones.** The laptop takes 3 s of silence for a failed node, and
  would move again and again, restarting the return each time. It now offers nothing that refers to a lacked step.

## The prices

- A script that runs again before its lost run returns has its words twice. The return leaves an alert, which opens a card.
- Without the keys, or for what release 0.1 delivered, words wait for their author. A script's never come, and the user
  must download her copy and set it aside.
- A restore no longer removes vandalism.

## Restricted stories

A return must not open a story that was restricted after the backup. The tag has room for that at no cost in bytes: sign the
restriction's id too, and a receipt is then true only in a story that has that restriction.
