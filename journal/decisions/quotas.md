# Sharing a node among users

A user may hold no more of anything than is left for the others, and has a rate limit for work and
for writing. One class, `Quota`, applies the first rule to connections, open stories, kept, held and
queued bytes, and places for requests, so that no limit has to guess what an honest user needs.

## The problem

Every buffer had a bound, but for a connection or for the node. One user could open more
connections. A security review showed what followed, with a reader's token and valid messages: every
node dead from 3.8 MB of presences, one dead from 95 Opens with a made-up version, all connections
taken, memory full of empty stories, and keys that waited 13 s behind offers of 45 bytes.

Honest users are very unlike. A person has three tabs, a results feed has a thousand stories, and a
load test has 600 laptops with one token.

## Options for what users hold

Only the last was built. The others were reasoned.

| Option | Why not, or why |
| --- | --- |
| A fixed number for each user, such as 64 connections | Whatever suits a person stops a robot, and whatever suits a robot is too much for a small heap. |
| Equal shares among those present | With 1,200 connected, the feed's share is a 1,200th of a node that is nearly empty. |
| No limit until full, then push out the largest holder | Uses everything, but each resource needs its own way to take things back, and a full node is where we least want to be. |
| **No more than is left** | One user gets half, the next greedy one a quarter, and modest users together can have all. It needs one sum for each user and takes nothing back. Network switches share their buffers in this way. |

Open stories needed two exceptions. A story opened on one node takes memory on three, so a user who
took half of the quota through each of the three would take more memory than there is. So this quota
is measured against the memory that the node really has free. And a story's size is known only once
it has loaded, so that quota does close subscriptions.

Presences have a fixed number after all, 16 for a user in a story. Their cost is not memory but what
every other reader must be sent, and half of 20,000 is far too many. A presence is promised to
nobody, and a window without one still works.

A story that cannot be opened needed no new message: the node says Refused, and a second later
Reopen. Both clients already did the right thing with those.

## Work

Weight, which counts what a message says, misjudged the 45-byte offer by a factor of 16,000. That
offer put a delete under the ids of 1,000 long field values, and the node checksummed all 16 MB of
them to find that it differed. It now tells a delete from a field without that. In case there are
more like it, a user is also charged for the time that the core thread spends on their messages.
That is read from a clock of whole milliseconds, which is right on average, and is always 0 in the
simulator. Time is charged only while other users are connected.

We expected that serving users in turn and those charges would be enough. They were not for a burst
of 3,000 opens on each of three nodes: most of an open's work comes later, on the disk's threads and
on the homes, where no user is known. Honest saves had a p99 of 273 ms during that attack. With only
eight of a user's stories loading at a time it was 79 ms. Each figure is one run on a machine with a
load of 40 on 32 cores.

## The attack round

The aim was that others' saves stay as fast as before while one user attacks. **It is met at the
median and missed in the tail**: the p99 is 2.4 to 3.1 times that of the calm round before, and the
slowest save took 277 ms against 24. No honest laptop or read was refused, and every promise held.

These are three runs of
`./quillhouse faults --nodes 6 --laptops 60 --seconds 8 --faults none,none,attack,none` at 449b0649,
on a machine of 32 cores that ran nothing else.

| Round | Honest saves | p50, ms | p99, ms | Slowest, ms |
| --- | --: | --: | --: | --: |
| Warm-up | 676, 686, 692 | 5, 6, 5 | 29, 31, 27 | 39, 37, 37 |
| Calm, before | 651, 653, 653 | 4, 5, 4 | 18, 20, 20 | 20, 24, 24 |
| Attack | 7,377, 7,603, 5,743 | 4, 5, 4 | 49, 61, 48 | 152, 222, 277 |
| Calm, after | 643, 637, 723 | 3, 3, 3 | 12, 11, 12 | 16, 14, 16 |

The nodes were still warming up, so the calm round after is faster than the one before. Against it,
the attack adds 1 to 2 ms to the median, and the p99 is 4 to 5.5 times as long. The attack round
takes the attacks in turn and its figures cover them all, so the worst attack alone may cost more.
It also has ten times as many saves from which to draw its slowest.

One cause is known: a message is never interrupted, and in an earlier run one offer of 9,000 authors
held keys up for about 0.2 s. The charge for time bounds how often that can happen, and not how long
it takes.

## Honest use

On three nodes with the default limits, and another user connected to each, one token opened 600
laptops on a story of 500,000 characters, typed 3,000 keys a second for 15 s, and then opened and
wrote 6,000 stories. Nothing was refused. Pasting 20 million characters at once met the rate of a
million a second, as it did before. The laptop retried by itself, and all was saved in 14.6 s.

## Bytes in a day

The count is in the memory of the node that the laptop reached. Counting on disk or across nodes
would put a write or a message on a keystroke's path, to tighten by a factor of 30 a bound that only
has to last until somebody reads the alert. Only new edits count. Counting offers would have charged
a laptop for each retry during an outage.

## Two suspicions

- **4,000 unauthenticated callers with half-sent frames** once turned a newcomer away. We could not
  repeat that, but they held 183 MB of the 256 MB of direct memory, which would explain it. They now
  hold 17.5 MB.
- **One offer of a chain of 9,000 authors** was thought to make the counting of votes quadratic.
  Since an edit may build only on saved steps of other authors, the count has no such chain to go
  through. The slowest key meanwhile took 153 ms, against 56 ms.

## What the browser keeps

A sign-in link is checked with a node before its token is stored. That one rule stops a junk link
from signing somebody out, and a made-up token from opening a user's storage. Its price is that
nobody can sign in offline. Signing out could have encrypted unsent edits under a key from a node.
That would make them depend on something other than this disk, so they stay readable to whoever has
the browser's developer tools.

## ZooKeeper

It allocates the size that an unauthenticated caller announces, up to 1 MB, for each of 512
connections. The limit is now 96 KB. Our first try stopped every node from joining, because Helix
has a limit of its own that must be lower. Helix's assignment is the one large record. It is
compressed above 48 KB, which we saw work with node names of 127 characters.

## The review's attacks, run again

Somebody who had not written the limits ran all 21 of the review's attacks again, on three nodes
with the default heap, and counted every reply to see why each failed. All failed. Times are from a
machine with a load of 50 to 110 on 32 cores.

| Attack | Why it fails now | Test |
| --- | --- | --- |
| Repeated deletes and an emoji stop the feed | All of it is saved. After a restart the feed and a kill answer 200. | `UserShareLimitsTest`, `FeedTest` |
| Three such stories kill their homes | All of it is saved, and each node reads each story after a restart. | `UserShareLimitsTest` |
| Repeated deletes freeze a story | 79 million deletes are saved, and then the editor's correction. | `UserShareLimitsTest` |
| 80,000 deletes hang browsers | They are saved. Opening and typing take 1.3 s, against 1.5 s before. | `cost.test.ts` |
| Presences kill every node | A second subscription to a story on one connection is refused. The test also uses 300 connections. | `GreedyUserTest` |
| Made-up versions kill a node | The same. The test uses a connection for each, and meets `kept_bytes`. | `GreedyUserTest` |
| Idle connections take every place | The reader is refused at 6,326, and a reporter gets in 10 times of 10. | `GreedyUserTest` |
| Empty stories fill the memory | The reader is refused at 21,945, and a reporter saves. | `GreedyUserTest` |
| Long proofs starve the wire | A customer has a flash's words within 153 ms. | `GreedyUserTest`, `SignOffTest` |
| Tiny offers stall the core | All 4,000 are compared and refused. The slowest key takes 97 ms. | `GreedyUserTest`, `WriteQuorumTest` |
| Too many authors lock laptops out | Each node puts the offer off part way. The editor saves after a reload. | `UserShareLimitsTest` |
| An embargo binds no token | A wire token gets 403 from all but the feed, which lacks the words. | `SignOffTest` |
| A kill with a fast clock breaks an embargo | The kill is taken, and neither it nor the release is listed early. | `SignOffTest` |
| Hidden characters in a sign-off | The dialog shows all 17, and sends nothing until they are confirmed or removed. | `sign-off.test.ts` |
| A far embargo breaks the page | The field is saved, and the page opens three times of three. | `sign-off.test.ts` |
| A sign-off is handed back | Handing back is gone, and its message ends the connection. | `HostileInputTest` |
| Another site swaps the token | The stored token and the open story stay as they were. | `sign-out.test.ts` |
| Stories outlive signing out | A made-up token shows nothing, and what is typed is never saved. | `sign-out.test.ts` |
| A stranger fills the heap through ZooKeeper | All 1,440 connections are accepted and then closed. | `GreedyUserTest` |
| Local users read the folders | Nothing with a story or a key in it is open to others. | `UserLimitsTest` |
| A dead node's port yields an admin's token | The listener gets a token, and a live node answers it 401. | `UserLimitsTest` |

Honest use was tried on the same nodes, with another user connected to each. A story of 20 million
characters was saved in 15 s, with 29 retryable refusals for the rate. A robot with 1,000 stories
and 1,000 updates a second was never refused, nor was a backlog of 150,000 edits, which took 1.9 s.

## What new attacks found

- **Six million letters, each at the root, and then reads, killed all three nodes.** The story was
  within one reporter's share, but the walk that puts it in order had a stack that nobody counted:
  28 bytes for each waiting sibling, and three times that while it grew. Counting it would have left
  such a story unreadable, so the walk now has no stack. That story, and one as deep, are read in
  0.4 to 1.3 s. The price is a slower walk where memory is slow: a million words at random places
  took 360 to 420 ms, against 250 to 320. Reading each child ahead of time gained nothing.
- **A delete of 50 bytes held other stories' keys for 7.1 s.** It agreed with one long saved delete,
  and claimed two million short ones after it, which were all built before the first was compared.
  The slowest key now takes 69 ms. Only 250 ms of any one message is charged, since a longer time
  may be a pause of the process. So the charge for time does not stop such an attack, and each has
  to be fixed.
- **Large transactions through several guests at once** made the homes send a refusal for every
  edit. Our first answer was to wait longer before offering again (096d2b2). With six transactions
  of 300,000 edits on nine nodes in one process, that saved them in 23.7 s of the nodes' time and
  not 0.7 s, and still had 865,377 refusals against 881,691. One refusal for an author's consecutive
  edits makes 3,708, in 0.7 s.
- **A reader who kept opening a story of 24,000 authors** took other stories' keys from a median of
  5 ms to 492, and to 390 by reading it over HTTP. Each open has every home report all the authors,
  and nobody is charged for that. A story's probes are now 1 ms apart for each 64 authors, and the
  medians are 5 and 7 ms. Under the reads the p90 is still 101 ms, since each copies the list of
  authors on the core. The bound is for each story, so many such stories would cost more.
- **Applying a large transaction is still one turn of the core.** Three of 500,000 edits at once
  held a key in another story for 1.7 s. Such a turn [now takes about 0.1 s](large-transactions.md).
- 200,000 fields, or as many annotations, stopped neither a sign-off nor a browser.
