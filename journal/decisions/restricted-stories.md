# Restricted stories

A story's access list is a statement that a node puts in the story itself, and every node sends it ahead of its votes and edits. So
a removed user gets no later edit, with no clock, no second read and nothing added to a keystroke.

## The problem

Trying a18607f3 as a buyer would, a `reader` found an embargoed rate decision by search, and an unrelated reporter cleared an embargo.

The hard part is the promise that a removal is final once it is acknowledged. Let homes A and B save the removal, and A die. B and C then save a later
key. C has never heard of the removal, B does not know that it is saved, and the removed user's laptop is on C, or on a guest of C.

## Where the list lives

Only the last was built.

| Place | Why not |
| --- | --- |
| A field | Any reporter can write one, and a late offline write can win. |
| The map that nodes gossip | Every node would hold, and resend, every list. |
| A ledger beside the story | Every open would load two stories. A backup copies the two at different times, and nothing orders its changes with the story's edits. |
| **In the story** | A read quorum, a backup, a repair, a receipt and the search index all get it with the words. |

A kill must work though its draft does not load. So the records are also copied to a small story beside it, which the sign-off routes and each search hit go by.

## How a node learns of a removal in time

| Option | Why not |
| --- | --- |
| A lease: stream only within 2 s of a read quorum, and delay the acknowledgement | Every open story would pay, since any may become restricted. |
| A read quorum before each batch of a restricted story | It misses the first list, and adds a round trip to each key. |
| A version in every vote and stream, and wait until it is saved | It adds to the hottest messages, and stalls everybody on a slow record. |
| **Send the record itself, first** | Chosen. It has its own author and refers to nothing, so any replica can take it at once. Nobody waits. |

A key costs one `instanceof` on each node and one comparison on the laptop's. An HTTP read costs one more task on the core, since the list is
looked at in memory after the read.

An unsaved record only reopens the subscription. A laptop is told to erase its copy only after a read quorum, and not if it has saved edits that the cluster lacks.

## A restore

A laptop's `Open` names the authors that it has, and each record has its own. So a node sees that a list was lost before it takes an edit. It writes a *stand-in*, which admits
laptops that name the same record. The record's 64 random bits are known only to those who were on that list. If receipts bring the record back, the stand-ins end.

A reader makes no stand-in, or any reader could close any story by naming a made-up record. A reporter can, but could also type a letter and restrict the story.

## The audit

Changes, lists and sign-offs are in the history and the ledger already, so only opens and reads are logged.

| Where | Why not |
| --- | --- |
| A log for each node and hour | One story's audit for a year would take 260,000 reads on 30 nodes. |
| Sixteen logs a day | A node loads a log to add to it, so each would hold all. |
| **A log beside each story** | One read. An open story's entries wait in memory, and a node writes five stories' a second, so a rack's reconnecting laptops cost no fsyncs. |

## Only an editor shortens an embargo

Refusing the edit would strand every later word of a reporter who changed the embargo offline, unaware of an editor's. Making the field's value depend on roles would
change what stored stories show. So clients refuse it, and a node that gets it all the same saves it and writes the embargo back.

## Wrong guesses

- I first had a guest hold offers until its read quorum. `BigStoriesTest` then took 10.5 s for a key where 5 are allowed, and a scene of `CopyingHomeTest` could not be staged.
  One home's word is now enough, as it is on the home itself.
- `archive` compares two readings of a story, and I had put a class without `equals` into them. It archived a restricted story again and again.

## The standby's gap

A `Watch` carries no version, so a restored standby could not tell that the laptop held a lost list, and took its hedge. We first meant to add
the access records to `Watch`. But a laptop hedges only while it is live and its node has said that nothing is lacked. So the leak needs its own
connection to be a dead one to the *old* cluster, and the new cluster to have become the standby of that.

That was wrong in two more ways. The hedge vouched for earlier steps that the restored cluster might lack, and the standby's receipts were filed under the
old cluster's name. So the rule is now that **both connections are to one cluster**: a laptop that another cluster welcomes drops the old ones. A restore always
has a new identity. No message changed.
