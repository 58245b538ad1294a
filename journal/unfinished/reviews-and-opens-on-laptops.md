# Not built: the review in a worker, and opening from a snapshot

There is no patch. This is what [the bulk merge](../decisions/merging-in-a-worker.md) leaves ready, and what we learned on the way.

## The review

- **Make it cheaper before moving it.** Each edit reads its surroundings twice, by itself. After fifty scattered backlogs that is an estimated 44 minutes on any thread.
  The edits of one sentence could share one reading: its stretches, their text and their steps are the same for all, and only the labels differ.
- A worker can be given `Replica.image` and the annotations, and then each slice's edits. But it must send back cards, and not clashes: two million clashes would put the work back on the page's thread.
  `wordings.ts` and a check read a card's clashes and steps, so they would have to ask the worker.
- `Review.finish` answers a sign-off at once today. With a worker it must wait for an answer that names the version it speaks of.
- An excerpt's sign-off still waits for the whole story. `CardPreview` is not enough for that, since it misses clashes whose own steps lie outside the range, such as a PUT that shifts rows.

## Opening

- A browser's own stored copy is the easy half. `Replica.image` is plain arrays, so it could be stored beside the log as a cache, with the log's edition and cursor. It lacks the edits that are not text.
  The big story has 380,000 pieces of 48 bytes, so it should be packed first.
- A first load and a stored copy still run on the page's thread. Only pages from a node, for a story that is already shown, go to the worker.
- A node's snapshot needs a new message, a codec in both languages, and an argument for R8 while the history is on its way. None of that was begun.

## Java laptops

They [read pages as they come](../decisions/pages-as-they-come.md), and that entry says why they have no snapshot.
