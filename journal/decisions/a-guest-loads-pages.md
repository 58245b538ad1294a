# A guest loads a home's pages without building their edits

A guest puts each sealed page straight into its history, and takes the writers' checksums from the home. After a blackout it is also sent 24 pages at a time, and not two.
On 30 machines that brought the last copy of an aged hot story [within the five seconds](../runs/an-aged-blackout.md).

## The problem

A guest that opens a story needs all its history. It took each edit as it takes a live key: it built the objects, summed the checksum, counted the user's share and told every listener.
Ten minutes of 150 typists make a quarter of a million edits. A node that has just started runs that path in the JVM's profiling code, since its one optimising compiler has a long queue.

## What each change gains

The first three rows are the thread's CPU for a made-up story of 170 pages, with 314,000 edits by 150 authors and no ASCII, as in the fault run. They are single runs on a busy machine, with no listeners.

| ms | Edit by edit | As pages | And wide text is plain |
| --- | --: | --: | --: |
| The first load of a JVM | 1,809 | 1,225 | 814 |
| Once compiled | 1,124 | 713 | 404 |
| In profiling code alone | 4,707 | 2,598 | 1,471 |

- **Pages.** Laptops already loaded pages so. The guest does it only while it streams to nobody, has nothing unsaved of the page's writers, and the page finishes its transactions. Listeners are still told of every field, annotation and access record.
- **Wide text.** An insert with a curly quote or a Chinese character used to leave the quick path. Java laptops and a node's renderer gain from this too.
- **The warm-up** now loads its made-up story both ways, which took the first load from 814 ms to 572.
- **The window.** With 100 ms between simulated nodes, a key behind a guest was saved after 7.6 s without the first change and this one, and is now saved within five. We did not time the window alone on real machines.

## What it costs

- A guest trusts a home's checksums for the snapshot, as it already did for a backlog's pages. Homes still sum every edit, and check that against their disk's digest.
- A page carries eight bytes more for each of its writers.
- In the ten seconds after a blackout, a guest's turn can take 24 pages. At other times the window stays at two, so that a download does not hold up other people's keys.
- `quillhouse_edits_saved_total` leaves out the pages that a guest has loaded.

## What we did not build

- **The guest's first copy off the core.** It saves no processor time, and the compilers take half of a cold node's four cores. Putting the copy in place would have every laptop open the story again.
- **The same path for a home's load.** A home must sum its edits, which needs their objects or a second implementation of the checksum. We reckoned on a gain of a quarter.

## Wrong guesses

We suspected the laptops, which put a long text in order again after a large catch-up. In the aged story they placed the outage's keys one by one, in about a tenth of a second.
