# Merging a backlog without holding up anybody's keys

A Java laptop works out a backlog's text and its difference on another thread, and shows them up to a second later, so that keys typed on top of it find
slower laptops ready. A guest node loads a saved page straight into its history, and a first download is merged like a backlog.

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
