# A busy desk's answers were partial without need

The indexer now reads all that a search waits for, for up to 400 ms, before it shows any of it. A
plain list no longer queues behind questions that wait for words.

- **How it showed.** After [answers began to wait for the index](search-lagged-and-said-whole.md),
  a reviewer typed in 420 stories of 3,000 characters on three nodes, which is a node's share of the
  full desk. On a crowded machine nearly every search said `partial`, and a plain list took over 1 s.
- **Cause.** After each 25 ms of reading, the indexer refreshed the index, which took as long or
  longer, and then slept for as long as both. So it read for under a quarter of the time. Also,
  `mine=true` waits for every edit, and did so on the thread of the plain list.
- **Fix.** Longer turns for what is waited for, and a third thread for lists by writer or urgency.
- **Test.** `IndexerTest.allThatASearchWaitsForIsShownAtOnce`. The third thread has no test, only the
  figures below.
- **Cost.** One more thread. While searches wait, the indexer may take most of a core.
- **Later.** When the processors were full the index still fell behind. A question now
  [reads what it lacks](stalled-indexer-made-answers-partial.md). Before that, the first
  answers after ten minutes with no question were partial for longer than they had been:
  4 to 7 s at a load of 55, and over 20 s at 130.

Both builds ran at the same time for 25 s with one rack killed, on 32 cores at a load of 132. It is
one run, so only large differences count.

| Question | Partial before, % | Partial after, % | Median before, ms | Median after, ms |
| --- | --: | --: | --: | --: |
| plain list | 7 | 0 | 1,358 | 30 |
| the user's own stories | 100 | 27 | 1,877 | 961 |
| a word | 100 | 22 | 1,860 | 999 |
