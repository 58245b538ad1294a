# Backup and restore, and a put that can be repeated

## The problem

A backup must have all that was acknowledged before it began, while people type and perhaps with a rack down. It must keep every edit's id, or a laptop's unsaved
edits would have nothing to attach to. And it must not load a million stories into nodes that are carrying keystrokes. The options that lost were
thought through and not built, so they have no figures.

## Getting the stories out

| Option | Why not |
| --- | --- |
| A RocksDB checkpoint of one rack | One home may lack what the other two acknowledged. It also restores only onto the same placement and secret. |
| The text of each story | No history, no sign-offs, and no ids. |
| An ordinary read (R10) of each story | Right, but each loads the story on its three homes and links them, on the core's thread. |
| **Two homes' lists of digests; read off one disk where they agree** | Chosen. What is on two disks is saved, and nothing acknowledged can be missing from both. Only stories being typed into take an ordinary read. |

A story can change between the list and the read. So its digest is worked out again from the bytes that were read, and if it differs, it too gets an ordinary read.

A backup is not one instant, which matters only to the wire feed. The feed's volumes are copied first, then its embargo diary, then the stories, and last the long versions that sign-offs name: the reverse of an entry's needs. So
whatever the restored feed lists can be fetched. The other direction is **not** closed: a sign-off made while the backup ran may be in its story and not in the feed.

## Putting them back

Sending edits to a running cluster would need a way in that takes any user's edits, which R9 exists to forbid, and would answer "no such story" until it was done. So `restore`
writes the new nodes' disks before they first start. Digests are keyed by the cluster's secret, so it works them out anew; the test checks that the nodes then find nothing to repair.
The price is that all three copies pass through one machine.

## Measured

A million stories of 400 characters, one edit each, on three nodes. One run, on a shared 32-core machine at a load of about 120, so the times are rough.
Both commands ran in `-Xmx96m`. The nodes had no search index yet.

| | Time | The command's CPU | |
| --- | --: | --: | --- |
| `restore` | 23 s | 45 s | 227 MB on each node |
| `backup` | 162 s | 57 s | 444 MB before gzip, to the byte as many as went in. Afterwards no story was in any node's memory, and the largest node had 347 MB. |

A backup of one story took 13 s on nine cold nodes with TLS: it lists 256 shards from two homes, three times over (now four). What a backup does to save times has not been measured.

## `put`

My first thought was that comparing makes a repeat safe: read the story, and send the difference. It does not. A try that dies may leave its edits on one home. The repeat's read asks any two, may miss
them, and sends the same words under new ids; then repair saves both.

Deriving the author from the input would give the repeat the same ids, from any machine. But edits carry a time and depend on what else was seen, so two tries could give one id two contents,
which is the one thing that a laptop must never do.

So the first `put` was a laptop that kept its folder until its edits were saved. That made a repeat safe only from the same folder, one at a time, and a job that moves to another
machine is just the one that gets repeated.

| Option | Why, or why not |
| --- | --- |
| Replace the whole text, under ids made from it | Only inserts can double, and these would not. But every word loses its author, and every colleague their place. |
| Let two tries use one id, and R5 pick a content | It turns the alarm for a forgery into routine. |
| Let both go ahead, and delete one afterwards | The doubled words are on screens, and can be signed off, until somebody is alive to delete them. |
| Write down the version compared with, and let anybody work the edits out again | A version grows with each put, so the story would grow with their square. |
| **Write down the edits, agree on whose go ahead, and let anybody send them** | Chosen. `PutLog` has the rule. There is no folder to keep, and no node knows of it. |

One claim and one look is not enough to agree: whoever sees two claims cannot tell whether the other saw only its own and went ahead. It takes two rounds.
The price is that a put's new words are in the history twice, once packed, and that it uses two of its user's 10,000 authors.
`PutAttemptTest` runs tries that stall and die, with edits that are saved long after and reads that take time. It fails within six seeds if one round is
taken for enough, or one read; both were planted to see that.

Two *users* who put the same words at once still get them twice, and we leave it so. Turns shared between users would have one finish another's plan, under that user's name, which R9 forbids; or
wait for a user who may never come back. And nothing can tell a feed's second copy from a second source that agrees with the first. The copies of a feed should share a user.
