# Versions before bytes

A home that fetches a story of over 8 KiB first sends the version of its own snapshot, and the source cuts those steps out. The home checks what comes against the source's digest, using its own copy of the rest, and appends it as pages.

## The problem

[Copying by bytes](catching-up-by-bytes.md) fetched each differing story whole, in both directions, and merged it in uncounted memory. [That ended nodes, and moved 220 MB for 30 keys](../bugs/replication/a-returning-home-ended-the-other-two.md).

## The options

Only the last was built.

| Option | Why, or why not |
| --- | --- |
| Borrow memory for the disk's own copy | It saves the nodes, and still moves every byte. |
| Load a long story that both homes have | It is what 0.3.0 did. But both homes need its memory, and a story that is too large to load still needs another way. |
| Send a hash of each page | The source would decode nothing. But homes seal a crowd's keys in different orders, so the pages of the very stories that matter differ. |
| Write each range as it comes | No gathering, but nothing can be checked before the digest at the end. |
| **Send the version** | Chosen. It costs the asker two passes over its own copy, and the source one. Each holds one page at a time. |

One sum proves the lot. The disk's own steps, as far as the source's go, plus the new ones, must equal the source's digest. If they do not, there is damage or a dispute, and only the whole story can tell which, so it is asked for.

Small stories come whole as before, many in a range, with no look at the disk first.

## What it gains

Each figure is one run of an independent tester's script, on real processes.

| Case | Before | After |
| --- | --- | --- |
| One missed key in each of 30 long stories, MB | 215 to 221 | 1.3 |
| The same on 100 Mbit/s, s | 8.5 to 9.2 | under 5 |
| One missed key in each of 8, on 2 Mbit/s, s | over 180 | 7 |
| A home returns with first lines of stories of 26 million characters | both others end | all keep running |

## What it costs

**A catch-up of many short stories seemed to have become twice as slow as in 0.4.0.** This is `bench catch-up --scale 0.2 --plaintext`, in alternating runs on four cores of a busy machine.
The newer builds also have the other fixes of that day, so the cause may lie elsewhere. It was there by 544ab439. A build of 0.4.0 without its start-up cache was nearly as fast as with it.

| Case | 0.4.0, six runs | Afterwards, six runs |
| --- | --- | --- |
| Caught up after a restart, s | 1.2 to 2.0 | 2.3 to 3.9 |
| Caught up with an empty disk, s | 1.3 to 2.0 | 1.8 to 4.0 |
| Stories loaded with an empty disk | 6 to 12 | 8 once, else 318 to 582 |

The cause was [the audit](../bugs/five-seconds/the-audit-slowed-a-catch-up.md), and not this change.

## What failed

What has come is kept for each source. At first whichever source answered first after a break got the turn, and began from nothing. Two stories of 2 MB had not arrived after twenty breaks. The source that had got further now has 1.5 s to go on.

## What is left

A pass over a whole shard, which a home makes if it lacks over a twentieth of the stories, still brings those of up to 384 KiB whole.
