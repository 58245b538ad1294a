# Keeping a node inside its heap

Each node budgets its heap by the bytes that stories really take, and stories that do not fit wait
in the same order on every node, so that a full cluster neither crashes nor deadlocks. A node stays
within 512 MB in most cases, but **misses that limit** when a story of 20M characters that nobody
has open is read over HTTP.

Memory that the budget did not count has since killed nodes in tests. Those cases are below, with
their fixes and with what is still uncounted.

## The problem

Every queue on a node had a bound, but the stories did not. One that somebody had open stayed in
memory, a laptop may open 1,024, and repair copies 32 at once whatever their size. We found this by
reading, not by a crash.

## What is done

`HeapBudget` shares out the heap, by bytes that are measured from the history's arrays. Weight would
not do: a character takes one to three bytes.

| Stories take, of the heap | What happens |
| --- | --- |
| Over 1/8 | Those that nobody has open leave at once, and not after 20 s. |
| 3/8 | No more big stories (over 512 KB) are let in. Ordinary ones are. |
| Over 1/2 | None is let in, pastes are refused retryably while typing goes on, and each second the largest guest copy is dropped. |
| 3/4, with texts being built for HTTP | A read gets 503. |

A story that alone takes over a quarter has its edits refused, retryably, until the node is given a
larger heap. ([Story shares](story-shares.md) have since replaced that rule.) A read from disk gives
up when it outgrows the room. A download knows its size, and takes all its room at the start.

## First come, first served deadlocks

The first version let in whichever waiting story asked when there was room. `FullMemoryTest` has 40
stories of about 5.6 MB opened at once on four nodes with 96 MB each. No node died, and the opens
did not end in three minutes. An open needs the story in memory on the node that the laptop reached
and on two homes, so each node can be full of stories that wait for the others.

| Option | Why, or why not |
| --- | --- |
| Give up after a random time | With forty stories and room for six, three nodes would seldom choose the same one. Not built. |
| Serve pages and votes from disk, without loading | It would remove the problem for readers, but is a second way to do everything that a story does. Not built. |
| **One order for all nodes** | Chosen. A story's rank is a hash of its id and the half minute. The first in line evicts lower-ranked stories in which nothing has been saved for 3 s. |

With that the test passes, a wiped node's refill included. What is left: a node that is full of big
stories in which people are typing lets in no other big one, nor repairs one, until some fall quiet.
Its laptops move on to other nodes.

## Transactions went uncounted

At d9f7519 `FullMemoryTest` failed in a full suite: a wiped node was in sync for no shard. It passed
when run again, but on two cores a node died of `OutOfMemoryError` in three runs of three, as the
forty stories were opened. A wiped node needs both other homes, and a dead node's metrics read as 0,
so either death looks the same to the test.

Since [transactions](transactions.md), a copy keeps the pages of a paste back until the last has
come, and `HeapReservation` measured only the history. So each of three threads that read from disk
could hold 6 MB of parts and then build the story from them, all before it first asked for room. A
download that broke off kept its parts too, uncounted, and was not seen to be big. Now parts count,
and a read from disk gathers none, since nobody sees its copy before the end. `HeapReservationTest`
has both cases.

That was not enough. On two cores one run of three still lost a node, and in the other two the
refill took over 90 s. So, all in one step:

- Unsaved edits count too, and a paste is logged in several records, so that a read can stop between
  them.
- A download that lost its source had begun the paste again from its first page. It now goes on from
  the parts that it has, as a laptop's does.
- A download had looked quiet until its last page, and so could be pushed out after 3 s. Each part
  now counts as activity.

The refill then took 28 s on two cores, in one run at a lower load. **A node could still die**, and
one did in one of two runs at c4c8a9f. The test had been able to hide that, by wiping the dead node,
and now looks first.

The heap dump shows why. A home that loads a paste which it does not know to be saved relays all of
it, and had queued it three times for each of the other two homes: 35 MB in
`PeerConnection.waiting`, which `HeapBudget` does not count. `Upstream` relays when a subscription
opens and at the first report that the peer is in sync, and `EditAdmission` when the paste is
overdue.

Now a relay waits while more than 1 MB is queued for the peer. The subscription notes that it owes
one, and a later tick sends whatever still lacks that home's vote, so waiting takes no memory.
`PledgeRound` sent overdue steps again on a timer with no bound either, and now skips such a peer
until its next round. In `RelayTest`, a home that is cut off with 4.8 MB unsaved had queued 9.6 MB
for one peer, and now queues 4.8. A relay is still sent whole, so relays can bring a connection to
1 MB plus one story's unsaved edits, uncounted. Sending it as the connection drains would need a
position for each subscription, and we did not try it.

## The heap is bounded, and resident memory is not under 512 MB

One run each, on a shared machine at a load average of 120 to 190, with the default heap of 512 MB:

- One laptop typed 20M characters in bursts, and nine more opened the story on four nodes. It took
  87 to 96 MB on a node, each node served its text over HTTP, and none died. Their resident memory
  was then 660 to 800 MB. Our first estimate of what building a text takes, 100 bytes an edit,
  refused that read; it is now 60.
- Three nodes took in 100,000 stories at 540 a second, which is each node's share of a million on
  thirty. The largest was 780 MB resident. One that we looked at had only 85 MB live: G1 had grown
  the heap to its limit and kept it. A restart was ready in 6.0 s, against 2.3 s with an empty disk.
  A wiped node was in sync for all its shards again after 65 s and 71 s of CPU, having made 178,000
  copies, since it then copied from both peers at once.

## Holding the collector to half the heap

Nearly all of that was garbage, which G1 leaves until the heap is almost full. One run each, on a
shared machine at a load average of 150 to 350, on three nodes. One laptop typed the long story.

| Options | 100,000 stories, MB at the peak | 20M characters, MB at the peak |
| --- | --: | --: |
| As above | 780 | 388 to 687 |
| A heap of 400 MB | | 447 to 537 |
| A small young generation, little growth and early shrinking | 684, when we looked | 374 to 460 |
| **`G1ReservePercent=50`**, so that marking starts at half, and little growth | 495 to 512 | 379 to 418 |

We first blamed the young generation. It was the old one, filled by stories that linger for 20 s. A
heap of 256 MB would make the bound certain, since the rest of a node is 165 to 270 MB, but would
refuse edits to a story of 20M characters. **Reading that story's text over HTTP took a node to 624
to 669 MB**, because it built a second history and a tree.

## Reading a text without a second copy

A log is only ever appended to, so another thread can read its beginning with no lock. A
`TextSnapshot` is such a view of the node's own history, and one walk of it writes the UTF-8
(13fe67f). The answer then goes out a megabyte at a time (c6cea5a). Three nodes that had just
started, on a shared machine; the peak of the node that was asked, in MB, for each run:

| The story of 20M characters | Before (b7cdf68) | One walk (13fe67f) | Also sent in slices |
| --- | --- | --- | --- |
| A laptop has it open | 415 | | 400, 424 |
| Then three reads, in turn | **684** | | 407, 427 |
| Then four at once | **717** | | 415, 431 |
| One of those three, s | 1.7 to 2.0 | | 1.0 to 1.4 |
| Nobody has it open: seven reads in turn; three with slices | **633** | **581**, **514**, **554** | 481 |
| Then four at once | **703** | **686**, **554**, **646** | **603** |
| 25 reads in 10 s | | | **708** |

**With nobody in it, the limit is still missed.** A story that large leaves memory at once, so it is
read from disk for each request, in 2 s, and that alone took the other homes to between 477 and
564 MB. A queue of readers could also keep many evicted histories alive, outside the budget, so
waiting readers now share the latest one (3db1d89). We first had each ask again at its turn, and
forty reads did not end in two minutes.
