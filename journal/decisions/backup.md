# Backup and restore, and a put that can be repeated

A backup compares two homes' digests, and reads each story straight off one disk where they agree; a
restore writes the new nodes' disks before they first start. `put`, the command by which a script
sets a story's text, is safe to repeat from any machine, because its attempts record their edits in
the story and agree on which goes ahead.

## The problem

A backup must have all that was acknowledged before it began, while people type and perhaps with a
rack down. It must keep every edit's id, or a laptop's unsaved edits would have nothing to attach
to. And it must not load a million stories into nodes that are carrying keystrokes. The options that
lost were thought through and not built, so they have no figures.

## Getting the stories out

| Option | Why not |
| --- | --- |
| A RocksDB checkpoint of one rack | One home may lack what the other two acknowledged. It also restores only onto the same placement and secret. |
| The text of each story | No history, no sign-offs, and no ids. |
| A [quorum read](read-quorum.md) of each story | Correct, but each read loads the story on its three homes and subscribes them to each other, on the core thread. |
| **Two homes' lists of digests; read off one disk where they agree** | Chosen. What is on two disks is saved, and nothing acknowledged can be missing from both. Only stories being typed into take a quorum read. |

A story can change between the list and the read. So its digest is worked out again from the bytes
that were read, and if it differs, it too gets a quorum read.

A backup is not a snapshot of one instant, which matters only to [the wire feed](sign-off.md). The
feed's own stories are copied first, then its embargo schedule, then the other stories, and last the
long versions that sign-offs name. Everything is thus copied after the entry that refers to it, so
whatever the restored feed lists can be fetched. The reverse is **not** guaranteed: a sign-off made
while the backup ran may be in its story and not in the feed.

## Putting them back

Sending edits to a running cluster would need a way in that takes any user's edits, which R9 exists
to forbid, and would answer "no such story" until it was done. So `restore` writes the new nodes'
disks before they first start. Digests are keyed by the cluster's secret, so it works them out anew;
the test checks that the nodes then find nothing to repair. The price is that all three copies pass
through one machine.

## Measured

A million stories of 400 characters, one edit each, on three nodes. One run, on a shared 32-core
machine at a load of about 120, so the times are rough. Both commands ran in `-Xmx96m`. The nodes
had no search index yet.

| | Time | The command's CPU | |
| --- | --: | --: | --- |
| `restore` | 23 s | 45 s | 227 MB on each node |
| `backup` | 162 s | 57 s | 444 MB before gzip, to the byte as many as went in. Afterwards no story was in any node's memory, and the largest node had 347 MB. |

A backup of one story took 13 s on nine cold nodes with TLS: it lists 256 shards from two homes,
three times over (now four). What a backup does to save times has not been measured.

## `put`

Our first thought was that a repeat is safe if it reads the story and sends only the difference. It
is not. A try that dies may leave its edits on one home. The repeat's read asks any two, may miss
them, and sends the same words under new ids; then repair saves both.

Deriving the author from the input would give the repeat the same ids, from any machine. But edits
carry a time and depend on what else was seen, so two tries could give one id two contents, which is
the one thing that a laptop must never do.

So the first `put` was a laptop that kept its folder until its edits were saved. That made a repeat
safe only from the same folder, one at a time, and a job that moves to another machine is just the
one that gets repeated.

| Option | Why, or why not |
| --- | --- |
| Replace the whole text, under ids made from it | A repeat would have the same ids, so nothing could be inserted twice. But every word loses its author, and every colleague's caret its place. |
| Let two tries use one id, and R5 pick a content | The alarm for an equivocation would go off routinely. |
| Let both go ahead, and delete one afterwards | The doubled words are on screens, and can be signed off, until somebody is alive to delete them. |
| Write down the version compared with, and let anybody work the edits out again | A version grows with each put, so the story would grow with the square of the number of puts. |
| **Write down the edits, agree on whose go ahead, and let any attempt send them** | Chosen. `PutLog` has the rule. There is no folder to keep, and no node knows of it. |

Agreeing takes two rounds. If each attempt only wrote a claim and read once, one that saw two claims
could not tell whether the other had seen only its own and gone ahead. The price is that a put's new
words are in the history twice, once packed, and that it uses two of its user's 10,000 authors.
`PutAttemptTest` runs attempts that stall and die, with edits that are saved long after and reads
that take time. We planted two bugs, agreeing in one round and agreeing after one read, and it
caught each within six seeds.

Two *users* who put the same words at once still get them twice, and we leave it so. Agreement
between different users would have one finish another's plan, under that user's name, which R9
forbids; or wait for a user who may never come back. And nothing can tell a feed's second copy from
a second source that agrees with the first. The copies of a feed should share a user.
