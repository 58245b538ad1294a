# A list waits only for what it lacks, and the indexer asks the core once for 32 stories

A story that was typed in keeps its row for two minutes, and a waiting question hurries only the stories that it lacks. The indexer and the questions read 32 stories off the disk,
and then ask the core once which of their steps are unsaved.

## The problem

At five desks on nine nodes, one story list a second took a fifth of the nodes' processor time and 56% of their garbage. These shares are from profiles of three nodes and two nodes at c6f06538.

| Thread | Share of a node's processor time, % | Share of its garbage, % |
| --- | --: | --: |
| `core` | 35.5 | 38.4 |
| `io-loop` | 26.8 | 1.9 |
| `search-list` | 12.7 | 37.6 |
| The compilers | 6.8 | |
| `search-index` and merges | 7.3 | 18.8 |
| `disk-write` | 5.9 | 1.4 |

The benchmark counted only lists that failed, and none did. Once it timed them, **half or more were `partial`, after two seconds.**

## What we thought first

The profile showed questions reading stories that the index lacked, and two things that made those many:

- A story was forgotten after one quiet second. A typist pauses for about five, so each burst made her story a *new* one, which every list must have.
- A list that lacked one story had the indexer hurry with every changed story, though a plain list needs the words of only its own rows.

We mended both, and took a regular expression and two streams out of the walk over the changes. **That gained almost nothing by itself**, as the second row below shows.

## The cause

A profile of processor time does not show waiting. A line in the log for each of the indexer's turns did: it read 7 to 47 stories in half a second, with 1,300 waiting.
For each story it asked the core which steps were unsaved, and a loaded core answers in its next turn. For a new story on a passive home it also waited for a read quorum, for up to 50 ms.
So it never caught up, and no story ever got a row to keep. Each question then read hundreds of stories itself, and after 250 ms the other two homes were asked to do the same.

`StoryPrefetch` now reads up to 32 stories or 1 MB, and asks afterwards. The order matters: a step that reaches the disk after the core's answer may never be saved. The read quorums of one batch share one wait.

## What each change gained

All runs are `bench election --case desks --desks 5 --characters 200000 --nodes 9 --processes 3`. The first is one run of 70 s under a profiler. The others are 45 s each, on a quiet machine of 32 cores, with
[different settings of the JVM](../runs/five-desks-tail.md), so a cell gives their range. Lists include the warm-up's, about a hundred in all. The last row also has savings on the core thread that were made at the same time.

| | Runs | `search-list`, % of a core | `search-index`, % | Allocated for each key, kB | List p50, ms | Partial lists |
| --- | --: | --- | --- | --- | --- | --- |
| c6f06538 | 1 | 20 | 10 | 45 | | |
| Kept rows, and hurrying by story | 5 | 12 to 23 | 8 to 10 | 32 to 40 | 249 to 2,020 | 45 to 67 |
| And one question for 32 stories | 5 | 3 to 5 | 5 | 18.5 to 19.8 | 165 to 372 | 11 to 26 |

The last change was not run without the first. In a smaller run with the log, all partial lists came while cold nodes met their first 1,500 stories. The large runs do not say when theirs came.

## What it costs, and what is left

- Up to 6,144 rows stay in memory, and each question walks them. A row is not kept for a restricted or a big story, and a repair or a change of state drops it, so those are read at once as before.
- With lists alone, the words of a story that is typed in now reach the index later. A search for words still waits for all of them, so its promise is the same.
- **Such a search still has a busy node index all of its 1,500 changing stories.** The benchmark sends none while it measures. Indexing only a story's new words would need another design.
- While the indexer is behind, a question still reads for itself what the indexer is about to read, at the same priority.

`StalledIndexerTest` has the kept row, the repair and the order of reading and asking.
