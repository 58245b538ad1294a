# Backlogs as sealed pages

A node checks a laptop's packed offer once, off its core thread, and then logs, forwards, streams and snapshots those same bytes,
while keystrokes pass the pages that wait. A Java laptop merges many pages into a copy of its history on another thread, and
reports one difference; the throttle of [the earlier design](backlogs.md) is gone.

**But for the last table, every figure here is from a shared machine at a load average of 20 to 230, and most are single runs.** CPU times compare
with each other. Waits are rough.

## The problem, and the roofline

Fifty reporters with 40,000 scattered edits each took 14 to 33 s to be saved. A home's core thread spent 7 µs on an edit, in a flat
profile: it admitted each alone, encoded it four times (forward, log, two streams), deflated it again for the snapshot, and decoded
it twice more from the other homes' streams.

| Two million edits | Time of one core |
| --- | --: |
| Decoded into a history | 0.2 s |
| Put in order afresh | 0.9 s |
| Placed one at a time for a watcher | 4.4 s |

The bytes are about 10 MB, which is nothing to a disk or a network. So saving in 1.5 s allows a home 0.75 µs an edit. Each laptop must do the whole merge itself,
so 200 laptops on one machine of 32 cores need over 5 s whatever the nodes do. Only `--typists 12` can come near 3 s on every screen.

## The design

- **No new rule.** A page becomes ordinary unsaved edits and a marker. Votes were already cumulative. If anything is unusual (a duplicate,
  a missing step, a limit, a quarantine, a vote that cuts the page), the old path takes its edits one by one.
- **No new message for laptops.** Their large offers were packed already, and `Edits` could always hold a packed batch.
- **Keys pass pages at each queue**, on the first node, on the other homes and on the laptops. That replaces a fixed rate.
- **A laptop puts nothing in its history before it shows it.** Adding pages at once and ordering them later would be simpler. But the next
  stamp would then claim to have seen them, and the review would miss a clash.

## What each change gained

`bench reconnect --nodes 3 --typists 24 --scale 0.5 --seconds 15 --plaintext`, all on four cores: 520,000 edits, 26 reporters and 12 typists.
Full size needs over 7 GB for the laptops. CPU is for the whole 15 s, of which about 1 s on the core is the typing.

| | Before | Sealed pages on the nodes | And bulk merging |
| --- | --: | --: | --: |
| A home's core thread, s | 4.6 | 2.8 | 1.5 |
| Its `page-check` threads, s | | 0.3 | 0.2 |
| The laptops' own threads, s | 43.8 | 54.9 | 4.1 |
| All of the laptops' process, s | 52.5 | 65.8 | 23.6 |
| One reporter saved, ms | 1,432 | 826 | 262 |
| The crowd saved, ms | 8,536 | 7,720 | 2,619 |
| On every screen, ms | 15,466 | 15,085 | 8,383 |
| The others' saved p99, ms | 6,054 | 9,077 | 589 |
| The others' seen p99, ms | 11,837 | 14,696 | 6,492 |

The last two runs had a flight recording on, and the same code on the nodes. We do not know how much of the difference between their
cores is noise. In the last, pages were a third of the core's samples, which is **1 µs an edit** in a JVM that had never seen one.

Later changes, each measured alone:

| Change | Before | After |
| --- | --: | --: |
| `TreeRanking` in place of the walk: ordering fifty backlogs, ms | 962 | 557 |
| The same for the big story, ms | 46 | 40 |
| Its price: allocated by an open, MB | 45 | 54 |
| `UnsavedPages`: a colleague's worst key on slow simulated nodes, ms | 1,450 | under 400 |
| `DelayWindow` for chunks: opening 80 pages over a simulated 80 ms line, ms | 3,400 (worked out) | 781 |
| `UploadTurns`: 400 pastes of 60,000 characters, simulated, s | over 30 | under 30 |

Decoding on the core was never built, so the other thread's gain is only read from the first table. Bounding the search among unsaved
edits removed what was a tenth of the core's samples, and was not timed again. Letting typing pass pages in the browser has a test, and no timing.

## The bystander beside huge pastes

A key once [waited 11 to 23 s](../runs/first-try-at-scripts-and-restores.md#unexplained) beside huge pastes. We repeated that: nine users paste 70 MB through three
homes, and a tenth types in another story. Collections were not the cause, since the longest took 99 ms. Each paste was forwarded at 16 MB a second whatever was
queued, and the key waited behind them all on the one connection to each home. A paste now waits while two homes have a queue.

| Three pairs of runs, side by side | Before | After |
| --- | --- | --- |
| The bystander's worst key, s | 3.9, 6.8, 5.2 | 2.0, 1.7, 1.9 |
| The pastes are saved, s | 19.6, 16.7, 9.6 | 22.8, 24.6, 15.5 |

We guessed that the pastes lost time by being relayed once they had all gone out, and put that off for 2 s. One more pair, on a fuller machine, had
17.9 against 4.7 s for the key, and 39 against 54 s for the pastes. So **pastes on full processors take 15 to 60% longer**, and we chose the keys.
What is left is probably the kernel's buffers and the homes' streams, which may queue 8 MB. A connection for bulk would end it.

## Opening on another thread: built and removed

A first download is decoded on the laptop's own thread, which in one process holds up the laptops that share it. "Merge a first download on another thread too"
made it a `BulkMerge` as well. Ten opens alone took 2.8 s of CPU against 3.4, but 300 at once took 62 s against 47, at half size. We think that
their chunks paused, so that each was merged several times. Merging a first download only at its end is the next thing to try.

`bench open` now has 600 opens while 150 people type. One run at a quarter of the size took 6.9 s with and without the typing, and had 31 moves, before standbys stood in.

## At full size

`bench reconnect` on a quiet machine, three runs of each. The later commit does not yet have `TreeRanking`. Times are in ms.

| | Before (71ee7eca) | After (84e0c135) | Target |
| --- | --- | --- | --- |
| One reporter saved | 582 to 889 | 113 to 187 | 200, met |
| The others meanwhile, saved p99 | 22 to 81 | 168 to 244 | 50, missed |
| The others meanwhile, seen p99 | 39 to 96 | 241 to 324 | 50, missed |
| Fifty saved | 10,500 to 14,700 | 4,300 to 5,000 | 1,500, missed |
| Fifty on every screen | 25,000 to 32,000 | 9,200 to 10,900 | 3,000, missed |
| The others meanwhile, seen p99 | 15,000 to 20,000 | 6,400 to 6,900 | 50, missed |

**One reporter now disturbs the others more**, and we have not found why. The first suspect is that these are the first pages that each node has
seen, so its core runs them uncompiled, four in a turn. A backlog in the rehearsal, and one page a turn, are the things to try.

## A user's own bytes reach browsers

If a node took a page that a browser refuses, no browser could open that story again. So we gave both decoders 240,000 batches.

| Batches | Both read the same edits | Both refuse | Only the browser reads it | Only Java reads it |
| --- | --: | --: | --: | --: |
| Valid streams with odd blocks and codes | 40,000 | 0 | 0 | 0 |
| The same with one bit changed, or a byte more or less | 7,982 | 26,518 | 5,500 | 0 |
| Changed columns, such as padded and huge varints | 39,427 | 120,573 | 0 | 0 |

So what we feared was not there, but reading the inflater showed something like it. For each block with a code of 15 bits, fflate fills two tables of 32,768 entries, and
such a block can be empty and take 28 bytes. A hundred padded pages would have stopped every browser in the story for over a minute, at every open.

| Inflater, under Node | 62 kB of such blocks, ms | 3.6 MB of prose, cold, ms | Warm, ms |
| --- | --: | --: | --: |
| zlib | 7 | 21 | 21 |
| fflate | 772 to 782 | 107 to 113 | 46 to 49 |
| **pako**, a port of zlib | 23 to 37 | 70 to 76 | 41 to 48 |

The browser now uses pako, with the node's three checks after it. `odd.hex` holds both to one case of each refusal that we met.

## One try at breaking it

Four real nodes took three Java laptops' backlogs of 8,000 edits, one in Chinese, and 3,000 from the TypeScript client. Each fault came at the first acknowledgement.
We compared every laptop, each home's own copy, and two screens that were built only from the changes that each client told.

We killed a home, killed all nodes, emptied a home's disk, paused each home in turn, and restarted a laptop. We copied a laptop's folder with its backlog, had both copies type 8,000 more, and killed a home.
An outsider sent a backlog to a restricted story. Every character was there exactly once, and the outsider's were not. The outsider was sent nothing.

Removing a writer in mid-upload showed nothing, since the upload ended first. We did not cut links or damage a disk on real processes.

## Wrong guesses

- We thought that a bound in bytes on unsaved pages would do. On slow processors 8 MB is seconds of work, so the window must follow the delay.
- We counted pages as large transactions, which typing need not wait for. That let a user's next page pass the bound on unsaved edits.
  `HostileWriterTest` caught it.
- We dropped the offers that were waiting when a laptop's connection ended. A broken upload then sent up to a window again, so they are now taken first.
- We expected pastes of 15,000 characters to gain as backlogs do. For 48 MB the core took 4.4 s against 4.9. On full processors their votes come late, so they are relayed the old way.
- We expected to halve an open. Its profile is flat: inflating is 18%, and no other method is over 7%. Most is cache misses among 150 authors' logs.

## What is left

[A later entry](merging.md) takes up the first four.

- **The others' seen p99 is missed.** A key that is typed after its laptop has merged needs the backlog, so it waits for the slowest watcher's merge.
- **The browser places each edit by itself**, in slices. Its review wants to hear of each delete, also of deleted words, so one difference would not do as it is.
- An open would halve only if pages were sorted by author, or the ordered text were sent before the history.
- The difference is worked out on the laptop's own thread: 70 ms for fifty backlogs.
- A relay sends a page's edits in rows, and a page that is offered twice takes the slow path.
