# Not built: the review in a worker, and opening from a snapshot

There is no patch. This is what [the bulk merge](../decisions/merging-in-a-worker.md) leaves ready, and what we learned on the way.

## The review

[A sweep](../decisions/sweeping-the-text.md) has made it about a hundred times as cheap, but it still shares the page's thread with typing and drawing.

- A worker can be given `Replica.image` and the annotations, and then each slice's edits. It would send back `ClashGroup`s, which are packed already, so cards and wordings could stay in the page.
- The merge's worker has such a copy just before it hands it over. Keeping one there costs about 400 MB after fifty scattered backlogs.
- Sweeps of different passages need nothing of each other, so several workers could share one.
- `PassageReview` already lets a sign-off wait for an answer that comes later.
- While a sweep runs, a round judges a new key's passage even if the sweep has yet to get there. With 150 typists who lack the backlogs, that was a third of the review's time.

## Opening

- A browser's own stored copy is the easy half. `Replica.image` is plain arrays, so it could be stored beside the log as a cache, with the log's edition and cursor. It lacks the edits that are not text.
  The big story has 380,000 pieces of 48 bytes, so it should be packed first.
- A first load and a stored copy still run on the page's thread. Only pages from a node, for a story that is already shown, go to the worker.
- A node's snapshot needs a new message, a codec in both languages, and an argument for R8 while the history is on its way. None of that was begun.

## Java laptops

They [read pages as they come](../decisions/pages-as-they-come.md), and that entry says why they have no snapshot.

We profiled `bench open --nodes 3 --scale 0.2 --typists 500` on three cores of a busy machine, once, and found nothing that feeds itself. No change was made.

| Samples of the laptops' process | 120 opens | 120 opens while 100 type |
| --- | --: | --: |
| Reading pages | 469 | 467 |
| Putting the text in order | 95 | 107 |
| The laptops' own threads | 77 | 530 |

So typing causes no repeated download or merge. It doubles the work, since each laptop that has opened then follows every key, and no method has over a twentieth of the whole.
The benchmark gives merges a low priority, so on full processors those followers probably starve the opens that remain. A laptop with a processor of its own has no such rival.

Fifty backlogs were not profiled again, because that benchmark could not even type its story on the cores that we had.
One guess at the colleagues' wait is untested: 63 laptops each write about 12 MB to the disk that the nodes sync. `--scratch /dev/shm` would show it.
