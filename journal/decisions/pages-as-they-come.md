# Reading pages as they come, and showing a crowd's backlogs once

A Java laptop reads pages into a copy of its history while later ones are still coming, on spare processors, and puts the text in order only at their end.
Keys pass whatever they do not build on, in a node's stream and on a laptop, and a story still opens from its pages and not from a snapshot of the order.

## The problem

Fifty backlogs were saved in 2.4 to 3.3 s and everywhere in 9.6 s, while colleagues' keys took 2.3 s. The big story opened in 207 ms, and 600 opens took 10.8 s.
We profiled nodes and laptops on six cores of a busy machine, printed each merge, and logged the collector. There were five causes.

1. **Laptops showed a part of the crowd.** A pause among the pages did it, and so did a backlog's short last page, which counted as typing. The next key then had every other laptop merge too.
2. **Keys queued.** Once one key waited for a backlog, all later ones waited behind it. In a node's stream, keys waited behind all 31 rounds of a large paste.
3. **A node repeated its work for each reader.** An open of the big story took 17,000 HMACs, and each chunk joined two versions of all the authors.
4. **A home's core looked at each edit three times:** whether it applies, to save it, and whether its page may join the snapshot.
5. **The benchmarks' heap was too small.** It was touched to 2.9 GB in a run that used 5.4, and ZGC maps more on one thread, at about 1.3 GB a second. No real laptop shares that wait.

## The roofline

Fifty backlogs cost one laptop about 0.2 s to read and 0.4 s to order and compare, on the busy machine. Only the reading can overlap the saving.
So 63 laptops on 24 threads need a second after the last page, and more when they share caches. An open is about 100 ms of processor, so 600 need 2 s of 32 cores before TLS, disks and nodes.

## At full size

**Every target but an ordinary open is still missed.** Each figure is **one run** on a quiet machine of 32 cores, with nine nodes and a short warm-up. "Before" is dfaa6676, which has the old product and the larger heap.
The host withheld about a twelfth of the processor time in both runs of `reconnect`, and the generator was late in all four runs, so only large differences count.
The old code's 5.3 s to save is worse than its usual 2.4 to 3.3, so **no gain in saving is shown.**

| `bench reconnect --typists 12`, and `bench open`, ms | Before | After | Target |
| --- | --: | --: | --: |
| Fifty are saved | 5,268 | 3,114 | 1,500 |
| They are on every typist's screen | 7,773 | 5,731 | 2,000 |
| All have caught up | 11,372 | 7,209 | 3,000 |
| The others' saved p99 meanwhile | 1,613 | 908 | 50 |
| The others' seen p99 meanwhile | 3,250 | 1,196 | 50 |
| An ordinary story opens | 26 | 19 | 25, met |
| The big story opens | 200 | 115 | 50 |
| The last of 600 | 7,791 | 4,735 | 3,000 |
| The last of 600 while 150 type | 9,576 | 6,857 | 3,000 |
| The typists' saved p99 meanwhile | 304 | 409 | 50 |
| The typists' seen p99 meanwhile | 344 | 234 | 50 |

The laptops' heap still grew by 3.9 and 5.5 GB before, and not at all after. Three quarters of the others' wait among the fifty is now the wait to be saved, and we did not find its cause.

### The browser

This is the first quiet timing of `bench browser --nodes 3 --laptops light`, in Chromium, one run each. Nothing here changed the browser, and every target is missed.

| ms | Scattered | As people type |
| --- | --: | --: |
| Fifty backlogs are saved | 2,301 | 334 |
| They are shown | 10,330 | 3,308 |
| The worst key meanwhile | 1,493 | 227 |
| The big story opens, new; from its own copy | 1,390; 1,504 | 1,803; 1,251 |
| Key to paint in calm, p99 | 35 | 50 |

## What each change gained

Samples are of 2 ms, on the cores of three homes and a guest, in one starved run each.

| Change | Before | After |
| --- | --: | --: |
| Keys pass a paste of four million characters: others' seen p99 on six cores, ms, one run each | 421 | 99 |
| A merge in steps, which goes on after a false end: merges of a backlog that pauses, simulated | More than 1 | 1 |
| Each author's keys pass a key that waits: simulated wait, ms | Until the merge | Under 30 |
| `PageNeeds`, made off the core: samples of checking that pages apply | 333 | About 60 |
| Kept tags, and no union for each chunk: samples in `CatchUp.next` | 501 | 164 |
| Spans in chunks, reused rows, and deleted selections with no objects: garbage of reading the big story, MB | 59 | 39 |
| Chunks and reused rows alone: garbage of reading fifty backlogs, MB | 182 | 79 |

Receipts were 26% of what a laptop spent on a busy story's edits, since each batch looked up the last one's authors again, in cold memory. They are now settled when the file is written, once for each author.
That was not profiled again. Nor did we time alone the rarer snapshots among a crowd's pages, or the larger first size of a chunk's buffer.

Merges now run at a low priority, which Linux heeds only with two JVM options that three benchmarks pass. At half size on six cores, the generator's lateness fell from 72 ms to 22 and 23.
There the new code showed no gain over the old: all had caught up in 3.8 to 4.5 s against 4.2, the others' seen p99 was 228 to 559 ms against 260, and saving took 1.1 to 1.4 s against 0.9.
Reading early takes processors from nodes that share them.

One backlog of 400,000 scattered edits was saved in 1.3 s on the six cores, and the others' seen p99 was 59 ms.

## The options for an open

Processor times are from the busy machine, for the same story.

| Design | Processor, ms | Bytes before the first key, MB | Why not |
| --- | --: | --: | --- |
| The pages, read after the download | 134 to 147 | 2.7 | It was what we had. |
| **The pages, read as they come, half of it on other processors** | 130 to 147 | 2.7 | Chosen. |
| A snapshot of the order, with the history following (a prototype) | 19 | 1.7 | See below. |
| An image of the whole history and its order (worked out only) | About 20 | Over 5 | It loses on any line below 250 Mbit/s. |

The snapshot is the only design that would reach 50 ms. But the history must still come, be read and be compared, so a crowd's total work rises. And until it has come, a key may build on steps
that its laptop could not return after a restore, so R8 needs a new argument, and compaction, rebases and HTML each need a state with no history. We did not want so large a change so close to a release.

## What failed, and wrong guesses

- **We expected to halve the reading.** Varints with no branch, a plain array of delta bases and no objects for a deleted selection together gained nothing that we could measure: 113, 111 and 101 ms against 117, 112 and 106.
  [An earlier attempt](merging.md#what-failed) had found the same. They pay for the second pass.
- **Reading in two passes costs a third more for scattered backlogs**, 235 ms against 170. We kept it, since half of it runs on other processors and off a node's core, and all of it before the last page.
- **We expected one merge to be the whole cure.** The first timing at full size had it and showed nothing: all caught up in 9.7, 9.7 and 9.9 s, and 600 opens took 7.7 to 14.0 s. That led us to the heap.
- **Guessing each log's size from the pages so far** left seven times the spans as garbage, once pages came in steps. Chunks replaced `RoomForPages`.
- A step that did not prepare the difference kept an earlier step's, which would have told a watcher a wrong text. `BulkMergeTest` found it before it landed.

## What is left

- Colleagues' keys wait up to a second to be saved among fifty backlogs. Time each hop of a key there before anything else.
- Ordering is now the largest cost of a crowd's backlogs, at 170 ns a span in twelve passes, none of which has over a fifth.
- A key that does build on a backlog has the laptop show all the pages that it has. [Showing only those it needs](merging-once.md) was not brought back.
- A laptop's own stored copy is still read on its own thread, a page at a time. The browser's opening is unchanged.
- A home that is behind still decodes a saved page on its core.
