# Merging a backlog without holding up anybody's keys

A Java laptop works out a backlog's text and its difference on another thread, and shows them up to a second later, so that keys typed on top of it find
slower laptops ready. A guest node loads a saved page straight into its history, and a first download is merged like a backlog.

**[At full size](#at-full-size) every target is still missed.** One run of fifty backlogs took 67 s to save, because of [the gathering of crowds](#gathering-crowds-is-the-cause), which we then removed.
[A later entry](merging-once.md) has the cure for the relay storm, and a second cause of the slowness.

## The problem

With [sealed pages](sealed-pages.md), one reporter's 40,000 edits were saved four times as soon. But the others' seen p99 meanwhile rose from 39 to 96 ms to 241 to 324.
We found three causes, by reading and from a profile of a half-size run.

- **The quickest laptop set the pace.** Once it showed the backlog, its next stamp named it. That key then waited for the last of 150 merges.
- **Guests decoded, summed and checked every page on their core thread**, in code that had never run. That was half of all that the five nodes' cores spent on pages, and two of them were guests.
- **The difference was worked out on the laptop's own thread**: 12 ms for one backlog, and 350 for fifty.

## The roofline

| Work of one Java laptop, ms of CPU | One backlog | Fifty | A first open |
| --- | --: | --: | --: |
| Before | 80 | 1,400 | 186 |
| Now | 70 | 1,010 | 178 |
| Of that, on its own thread, before | 12 | 346 | 186 |
| On its own thread, now | 2 | 34 | Receipts and the file's frame |

These are from a busy machine, where the same code's time swung threefold within minutes. So the versions took turns in one JVM, each with its own class loader.
An idle core is about twice as fast.

So 201 laptops need at least 100 s of CPU for fifty backlogs, which is over 3 s of a machine of 32 cores before the nodes get any. They also keep about 26 GB, and ZGC grew
its heap there at only 1.3 GB a second. No product on that one machine can show fifty backlogs everywhere in 3 s unless a merge costs half as much again.

## What each change gained

Times are ms of CPU, taken in turns as above. The story was typed through a cluster by 150 laptops.

| Change | Before | After |
| --- | --: | --: |
| Ordering, with lone spans as pieces of their parents, a bucket sort, and pieces put straight into their leaves (timed only together): the big story | 45 | 39 |
| The same, with one backlog | 57 | 47 |
| The same, with fifty | 693 | 460 |
| `RoomForPages`: decoding fifty | 362 | 307 |
| The same, MB allocated | 270 | 121 |
| The difference by leaf: on the laptop's own thread, fifty | 346 | 34 |
| Fetching inserted characters 256 at a time, into arrays of the right size: preparing that difference | 336 | 208 |

The wait before showing is twenty times the merge's own time, at most 1 s, and ends 2.5 s after the first page came. `SealedPagesTest` has a laptop that merges in 40 ms and one that takes 600,
and no key takes 30 ms between them. **Its price is that a backlog appears up to a second later.**

Not timed alone: the guests' loading, backlogs in the rehearsal, and leaving a quarter of the processors free of merges.

## What failed

[The patch](merging-lost.patch.txt) has the first two.

| Idea | Result |
| --- | --- |
| `TreeWalk` with lone spans gathered first, so that `TreeRanking` could go | Fifty backlogs took 430 ms, but the big story 54 where the ranking took 45. The idea went into the ranking. |
| Varints with no branch, and a plain array for a page's delta bases | Decoding the big story took 139 ms against 140. |
| Skipping the search for a Lamport time that cannot be the highest | It was in the same trial. It is two lines, and stayed. |
| Merging a first download on another thread | It frees the laptop's thread, and saves no CPU. |

**An open was not halved.** Three quarters of it is decoding, and no method has over an eighth of that but zlib's inflate. The story has also grown: typists' stamps now name the words near them,
so it has 460,000 entries and packs to 2.7 MB, where it once had 92,000 and 1.7. Halving needs another format: pages sorted by author, or stamps that stay as bytes until they are needed.

## The browser

We expected placing each edit to be its cost. Under Node, with no view and no review, 40,000 scattered edits in slices of 500 took:

| Step | Before, ms | After, ms |
| --- | --: | --: |
| Decoding | 110 | The same |
| Placing each in the replica | 215 to 280 | The same |
| Composing a slice's changes into one | 205 | 65 to 80 |
| Applying that to CodeMirror's document | 250 | The same |

So a bulk merge in the replica could gain a third at most, and one difference would stop the page for 250 ms or more, where a key may wait 100. **Neither was built.**
A slice whose changes do not touch is now sorted, and not composed by halves.

## A home

Three new nodes and fifty reporters shared three cores, and the laptops threw away what they were sent. For two million edits, a home used 2.8 s on its core thread, 0.7 s checking pages,
0.8 s collecting garbage, and **2.8 s compiling**. A home that is behind gets a page as saved before its own check has ended, and then decodes it again on its core thread. That was the largest single cost there.

Next, such a home could load the page as a guest does. The trap is that its log must not get a page that overlaps earlier records, which loading takes for damage.

## At full size

Each column is **one run** on a quiet machine of 32 cores, with `--runs 1 --warm-up 6` and 8 to 14 measured seconds. Times are in ms. Every run that ended had equal copies.
"Early" had all of the above but the present rule for when pages have stopped, and its heap was not grown first. 0db49981 also has an hour of other changes to the nodes.
The release, 71ee7eca, had not ended the full case when it was stopped, 111 s after measuring began. So there is no pair for it.

| `bench reconnect` | Early | 0db49981 | Early, `--typists 12 --nodes 9` | 0db49981, the same | Target |
| --- | --: | --: | --: | --: | --: |
| One reporter saved | 327 | 337 | 165 | 336 | 200 |
| The others' saved p99 | 91 | 202 | 63 | 21 | 50 |
| The others' seen p99 | 132 | 304 | 68 | 21 | 50 |
| Fifty saved | 8,021 | **67,315** | 3,635 | 2,379 | 1,500 |
| Fifty on every screen | 31,554 | 67,507 | 9,629 | 6,087 | 3,000 |
| The others' worst save | 3,365 | **41,419** | 1,305 | 297 | 250 |
| The others' seen p99 | 30,212 | 65,929 | 7,033 | 4,764 | 50 |
| The longest that a laptop held up its own key | 1,707 | 172 | 1,064 | 92 | 100 |

Both full runs are worse than [84e0c135's](sealed-pages.md#at-full-size) for one reporter's save and for fifty, and we did not repeat that commit in turn with them.

In the run of 67 s the laptops were not the limit: they used 8.9 cores and pressed their keys on time. The busiest node used a whole core, and 132 laptops moved.
We have no log of it. Suspects, none checked:

- Pages that are overdue are relayed in rows and admitted edit by edit, which makes more of them overdue.
- A guest that falls behind is made to subscribe again, and `PeerDownload.onChunk` takes chunks edit by edit.
- The other changes to the nodes between the two runs.

Run that case with the nodes' flight recordings before anything else. We also do not know why one reporter now takes 336 ms at both sizes.

| `bench open --nodes 9` | 71ee7eca, `-Xms26g` | Early | 0db49981 | Target |
| --- | --: | --: | --: | --: |
| The big story alone, median | 230 | 181 | 175 | 500 |
| 600 at once, the last | 5,943 | 10,207 | 7,590 | 3,000 |
| 600 while `hot` runs, the last | It has no such case | 11,739 | 10,576 | 5,000 |
| The typists' seen p99 meanwhile | | 1,007 | 1,028 | 50 |

So a crowd opens more slowly than with the release. The ratio is about that of 32 threads to the 24 that merges may now use, and those free processors did not save the typists' p99.

## A relay storm

We gave 96520a1d [counters and a sampler of the core thread](merging-counters.patch.txt), and ran the full case twice, for at most 90 s each.
**Neither run ended, so there are no times.** The limit was too short, and the machine was not quiet: its processors waited 948 s for their host's, and ran for 2,594.
The first run, with no change but the counters, was stopped before any reporter returned.

The second gave each page 20 s of grace, so that none could become overdue. It was stopped about five seconds after the fifty returned. These are thousands of edits, over all nodes:

| Second | 1 | 2 | 3 | 4 | 5 |
| --- | --: | --: | --: | --: | --: |
| Admitted as pages | 493 | 264 | 40 | 47 | 226 |
| Relayed in rows | 18 | 391 | 458 | 588 | 612 |
| Offered to homes to admit edit by edit | 15 | 151 | 267 | 327 | 364 |
| Taken in chunks by guests that were catching up | 196 | 156 | 66 | 77 | 71 |

Guests relayed 1.6 of those 2.1 million. They parked a download 340 times and subscribed 277 times. The homes refused 73 offers for having too much unsaved.
Of the guests' 1,350 or so busy samples, 430 were in `PeerDownload.onChunk`, and 198 in `resumeIfParked`, nearly all of those in `Upstream.onConnected`.

From that and the code, we think that this is the loop. No run has tested it by taking a link out.

1. A reporter's node is still catching up on the story when it takes the reporter's pages.
2. A busy home sends no chunk for 400 ms. `PeerDownloads.tick` takes that for a stall, parks it, and subscribes again to the parked homes.
3. A new subscription forgets the home's votes, and `Upstream.onConnected` relays **all** that is unsaved, in rows. So does a refusal, by `owesRelay`.
4. A home decodes rows on its core thread, ahead of the pages in its `OfferQueue`, and admits them edit by edit. So its next chunk is late too.

Since bfedfb24 and 910159f4, a crowd is gathered on a few nodes and the other guests drop the story, which should make step 1 the usual case.
0db49981 has both, so they are now the first suspects for the 67 s.

### Wrong guesses

- That overdue pages start the storm. It came with none overdue, though they may add to it.
- That offers which waited for the access lease overflow `OfferQueue`. Offers did wait, but no queue overflowed, and only 35 pages took the slow path, 32 of them in the last second.
  The run without the lease was never reached.

### What to try next

- Relay a whole unsaved page as `ForwardPage`, with its author's later rows kept behind it. A home then checks it off its core thread, and drops it if it is saved.
- Double the wait for a stalled source each time, or count no stall while that home answers pings.
- Have a guest load chunks as bytes, as it does live pages.

Allow each run three minutes. One reporter's 336 ms may be step 1 as well: guests took 232,000 edits in chunks in the two seconds of that return.
The slower 600 opens were not looked into.

## Gathering crowds is the cause

We ran `bench reconnect --runs 1 --warm-up 6 --seconds 12 --seed 3351` on a quiet machine, on e06fe317 and on that code after `git revert 1a4cb995 910159f4 bfedfb24`, in turn.
The generator was 63 to 786 ms late at p99, so only the large differences count.

| Pair | Code | One saved, ms | Fifty saved, s | On every screen, s | Others' worst save, s |
| --: | --- | --: | --: | --: | --: |
| 1 | With gathering | | Stopped after 65 | | |
| 1 | Without | 248 | 8.8 | 19.9 | 3.9 |
| 2 | With gathering | 307 | 39.2 | 48.0 | 33.3 |
| 2 | Without | 226 | 7.5 | 18.7 | 2.2 |
| 3 | With gathering | 343 | 37.6 | 40.7 | 31.7 |
| 3 | Without | 233 | 7.3 | 20.8 | 1.2 |

Those commits saved the desk about 1.5 cores of 15, which is not worth this. **So we reverted all three.** Even without them, fifty backlogs are slower than the 4.3 to 5.0 s and 9 to 11 s of 84e0c135, for a reason that we have not found.
