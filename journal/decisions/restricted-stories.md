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

## How an outsider's edit is kept out

Sending the record first protects readers only. A node that had not heard of it still took an outsider's edit, and the other homes then saved that, since
nodes never judge each other's edits. `RemovedUserTest.norIsAnythingSavedThatTheyTypeLater` showed it at its sixth seed.

| Option | Why not |
| --- | --- |
| Homes refuse what a node took before it had the record | A home has logged it by then, and only a dispute drops logged steps. Insiders' keys in flight would be disputed too. |
| A read quorum before each offer | A round trip for every key. |
| A lease of 0.9 s, by the story's subscriptions alone | Built first. A passive home has none, so a standby's first key and a story's first edit each paid a round trip. Thirteen scripted tests could not be staged. |
| **A lease of 1.9 s, by subscriptions or a round of anti-entropy** | Chosen. It needs no new message. A change of the list is answered after 2 s. |

We had turned a lease down because every open story would pay for it. That was wrong: the pings and rounds that renew it were there already.
A guest now waits for two homes' reports before its first edit, where it waited for one. The rule trusts monotonic clocks to run within 5% of each other.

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
change what stored stories show. So clients refuse it, and the question is what a node does that gets one all the same.

| Option | Outcome |
| --- | --- |
| Save it, and then write the embargo back | Built first, and removed. The change counted for a few milliseconds, and for good if the node died between the two. |
| Reporters write another field, which only lengthens | Unsent edits of the last release, and of a demoted editor, would be stranded. |
| Save a veto first, if the change shortens | A guest takes offers before it has the story, so it may not know the embargo. |
| **Save a note first, for every change by a non-editor** | Chosen. Every copy passes over a noted change that shortens. Stored stories have no notes, and show what they did. It costs such a change one more save. |

The note has the node's time, so a reporter can still clear an embargo that is over. The reporter's own laptop shows the change until the note arrives.

## The list comes first, and is fresh

Four leaks had one cause: something answered before the list was asked, or asked an old one. `StoryGuard` now reads the list by a quorum before it says
that a story is archived, that an item is under embargo or withdrawn, or where the homes are. A laptop's open of an archived story does the same.

The page had used the homes of a story named `any` to check a token. So anybody could have stopped all sign-in links by restricting that story. It now asks `/api/me`.

Lists cannot afford a quorum for each row, and cannot have one for a count. So a home gives rows only from shards with which it has caught up within 2.3 s, and
a change of a list is acknowledged only when every node has it on disk, or 3 s have passed. The leak had been worse than recorded: a home whose two fellows were
out of reach showed its old rows for as long as that lasted. A partial list now lacks those stories, which nobody could open anyway.

## A grant that was held up

The independent check paused a node that had been sent a grant, removed the user through another, and resumed the first. It made the grant anew, five times in five.

| Option | Outcome |
| --- | --- |
| Demand `If-Match` | Exact, but a bare PUT must work. It is honoured, and the page sends it. |
| Drop a request whose caller has hung up | A load balancer may keep the socket open. |
| Refuse only if the list is newer than the stall | It compares two machines' clocks, to save a rare retry. |
| **Refuse any bare change for 5 s after a stall of 1.5 s** | Chosen, in `Stalls`. A removal takes 3 s while a node is away, so a node that missed all of one has had such a stall. |

A `PATCH` of fields could clear a later embargo in the same way, and a customer's record could bring back an old purchase. Both now make the same check.

### Held up before it reaches a node

No rule closes this while a bare change must work. Take two runs. In one, Ana restricts a story and then opens it with a bare DELETE. In the other, she sent that
DELETE before the PUT, and a proxy held it. The node gets the same bytes at the same times, and the interface demands that the first run's story opens. So the second's does.
The answers are still those of one order of the requests, since one that got no answer may take effect at any later time. But Ana may not expect that.

| Option | Outcome |
| --- | --- |
| A bare change may only narrow the list | Exact, and the rule to build if the interface may change. Every bare DELETE would get 428. |
| Refuse a bare PUT of a list that the story has had before | Adding somebody again would get 428, and a grant that was never repeated would still land. |
| Redirect a bare change to an address with the tag in it | Exact unless the proxy follows it, but plain `curl` would change nothing. |
| **Drop it if its caller has hung up** | Added, though we had turned it down as the only guard. A caller who gives up closes the socket, and TCP delivers that behind the late request. The shipped balancer passes it on. It misses a proxy that does not, or a close that is delayed by itself. |

Looking again found a hole *with* `If-Match`. A PUT of the unchanged list passed for a repeat, and kept the tag. So a manager who gave up on a grant, and saved the old list
to be sure, could still have the grant land. A request that names the present tag now always makes a record.

## Why a guessed id can be told to be taken

This cannot be closed for ids that users choose. Let `x` be restricted to others in one world, and unused in another.

1. **Writers.** A story exists from its first edit, under the id that its writer chose. In the second world Mallory's edit of `x` is saved, and every reader of `x` must then
   get her words. In the first, Ana's reads of `x` must never have them. So either Mallory is not told "saved", and has her answer, or `x` names two stories.
   Then an id no longer says which words were signed off, and one `DELETE …/access` would have to merge or hide saved words.
2. **Readers.** A laptop must open an unused id as an empty story, and be refused a restricted one. `…/homes` must name an unused id's homes, since scripts choose ids by
   them, and give an outsider 404. These two follow from the public interface, and not from logic: changing it would close them for the `reader` role, but for no other.

`GET …/access` and `GET …/sign-offs` also answer for an unused id, which the page needs for a new story. Closing them would hide nothing that `…/homes` does not tell.
Every read of words or fields gives the same bytes in both worlds. A private id escapes the argument, since only its owner may create it: every path refuses an outsider in both worlds.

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

## A try through browsers, guests and cuts

On six real nodes, an outsider's Chromium had the story open through a guest node while it was restricted. That was done with no cut, with the guest cut off, and with the guest and a home cut off together.
A member then typed a secret, and tried to mention the outsider in a comment. Both of those nodes answered the outsider 404 or 503, with empty lists, counts and "For me". The outsider's old and new tabs said that they had no access.

The search of the outsider's socket frames for the secret, the comment and the member's presence found nothing, but **it proves nothing**: its control found nothing either, probably since the script overwrote its own record.

It was repeated as a test in `restricted-story.test.ts`, by somebody who had not written restricted stories, on three real nodes and once on six, so with guests. A removed user and an outsider each have a tab from every node.
One member only opens the story, and another comments and mentions both. No tab was sent either name or the comment, and all were once their users had been added. No node failed meanwhile.
That control failed at first, because a download is compressed. So the test now inflates the frames.

Reading suggested a leak, since a node that lacks a story's list takes a laptop's presence before it has a read quorum. But nodes send each other the list before any presence.
