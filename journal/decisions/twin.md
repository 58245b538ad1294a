# The browser's replica: a TypeScript twin of the Java

The browser has its own replica and client, ported from the Java file for file, and held to it by
shared golden files and a differential fuzzer. They differ only where the browser forces it: UTF-16
positions, no 64-bit integers, several tabs, sleeping timers and throttled dials.

Figures are from headless Chromium, with no editor attached, on a shared 32-core machine. They were
taken with throwaway scripts; `./quillhouse bench browser` is the repeatable measure. Options marked
"not built" were only reasoned about.

## Positions, and the index

CodeMirror counts UTF-16 units and the wire counts code points. The Java replica converts in O(n),
which no keystroke can afford. Here a piece never mixes one-unit and two-unit characters, so the
tree sums units, and a position within a piece is a multiplication.

Java packs a piece in a `long`, which JavaScript has only as a `BigInt`. Pieces are objects, and
each level of the tree is one linked list, so an insert moves no array. The price is memory: 54 to
62 MB of heap for the big story, and two bytes a step outside it. Nonces are hex strings and authors
are interned, so comparing two is `===`.

The big story, 73 pages, in a new tab each time. Four runs a row, the last of them with the profiler
on while it loaded from IndexedDB:

| Load average | Decode, ms | Apply, ms | From IndexedDB to `text()`, ms | Longest wait for a timer, ms |
| --- | --- | --- | --- | --- |
| 28 | 117-149 | 336-369 | 573-645 | 29-36 |
| 85 (three runs, no profiler) | 178-226 | 533-554 | 737-992 | 30-60 |
| 44, just after a tab with two copies closed (no profiler) | | | 932-1,359 | 40-93 |
| 113 to 162 | 380-411 | 799-1,086 | 1,243-2,091 | 56-93 |

So it opens within the second on a machine with a core to spare, and not on one without.

**A wrong guess.** Finding a character's piece is the top of the profile (68 ms of 645), so shorter
blocks in the index should have helped. At a load of 85, applying took 533-554 ms with blocks of 64
steps, 567-775 with 32 and 487-560 with 16. That is noise, and 16 makes 37% more pieces.

**Another.** Java orders a first download in one pass, several times faster. The same walk here
(8a94d00, removed in eec7df2) gained nothing: in seven new tabs each, at a load of about 110, from
bytes to text took a median of 1,064 ms (973-1,152) against 999 (903-1,141) edit by edit. And 440 to
510 ms of it was one task that cannot be sliced.

**Both guesses were nearly right.** Opening is bound by waits for memory, and both tries had kept
the waits. Shorter blocks had also made more pieces; now the index has slots of 8 steps while pieces
keep their 64. The walk had sorted objects; now it works in two packed arrays, as Java's does. CPU
time of the page's thread for a first open, in a new browser each time, the versions taking turns:

| Load average | Before | Median, ms | After | Median, ms |
| --- | --- | --: | --- | --: |
| 250, five runs | 6c7cd52 | 1,946 | The slots; a bit for each hole; 16 bits a character; no `Intl`; longer slices | 1,671 |
| 120 to 200, six runs | That | 1,513 | The walk | 1,280 |
| The same | The walk | 1,280 | Chromium's hint to compile eagerly (c9f628f, removed) | 1,249 |

The walk is one task that cannot be sliced, but it runs before there is an editor to hold up.
Loading the editor's code beside the download (5756232, removed in 3a7afbb) gained nothing, and let
a first chunk pass for a stored copy. Decoding in a worker could save a fifth at most, and was not
built.

With a listener, the whole story merges in about 290 slices: median 4 to 5 ms, worst 29 to 35 ms. A
remote keystroke, decoded and turned into a change, costs 4 to 5 µs, so 700 a second are a third of
a percent of a core.

## Who had seen what

The review asks of every two neighbouring pieces whether their bursts were concurrent: 228,777
questions in the big story.

| Option | Why, or why not |
| --- | --- |
| Walk the stamps, as Java does | O(spans between the two), and neighbours in the text are far apart in time. Not built. |
| A vector clock for each burst | 185,000 × 150 × 4 bytes is 111 MB. Not built. |
| Clocks at checkpoints, and a walk between | Two mechanisms, and a walk of thousands of spans is left. Not built. |
| **Keep what a burst had *not* seen** | Nearly always nothing or little, and an offline afternoon shares one list. |

All 228,777 take 68 to 75 ms, of which 19 to 21 are at the first question. That story has no
concurrency, so it is the best case; the answers are checked on tangled histories against the
transitive closure. Beyond 512 authors unseen at once, a clash can go unmarked. A story typed by 150
laptops at once was far slower: see `merge-review.md`.

## Tabs

| Option | Why, or why not |
| --- | --- |
| One tab leads, by a Web Lock | Locks are missing on plain HTTP, and a frozen leader stops the others from saving. Not built. |
| A shared worker holds the replica | An editor needs its replica in the same turn as the key. Not built. |
| A log for each tab | One tab's edit refers to another's, so the logs must be merged to be read. Not built. |
| **One log that every tab appends to** | Each appends all that it has and does not know to be there, so the log always replays in order. |

Duplicates are harmless, and compaction removes them. Any tab offers any unacknowledged step that it
finds, so nobody has to know whether the tab that typed it is alive. Two tabs therefore sometimes
send the same key. A story gets a new author each time it is loaded, since storage can be emptied
under a page.

## Sleeping timers

A background tab's timers may run once a minute, while its messages come on time. Failover looks at
when the node was last heard, so lateness alone never moves it. But the first version showed others'
typing only when its 50 ms timer fired, which a test with a sleeping clock caught. Now every message
from the node, heartbeats included, runs the timers that are overdue. That test uses a clock made to
sleep, not a really hidden tab.

## Chromium slows a page that keeps dialling

After some dozens of failed WebSockets, Chromium delays each new one by seconds. After a cut of
45 s, twelve tabs were connected again in:

| Address | Each tab's time |
| --- | --- |
| Three nodes | 0.4, 0.7, 1.1, 1.5, 1.5 and 4.2 s |
| One load balancer | 1.1, 2.4, 2.6, 2.6, 2.6 and 3.4 s |

The laptop dials each second, so the rest was the browser's, and it took most of the five seconds
that copies have to match. Now, after four dials with no answer, each begins with a probe: a `fetch`
of the node's `/ready`, whose failures Chromium does not penalise. The page's security policy allows
that path on any host.

Seconds from the heal to a node's first message: three nodes, six browsers a cell, one cut a column,
made with nftables at a load of about 115.

| | 45 s, refused | 45 s, packets dropped | 250 s, packets dropped |
| --- | --- | --- | --- |
| Never probe | 0.5-2.4 | 0.1-0.6 | 0.0-0.6 |
| Dial only when the probe is answered | not run | 0.2-1.0 | 4.0-10.2 |
| **Dial unless the probe fails within 333 ms** | 0.2-0.8 | 0.0-0.2 | 0.0-0.6 |

**The obvious fix was worse than the bug**, and a cut of 45 s does not show it. The likely reason is
that Chromium goes on connecting for a `fetch` that is lost, so later ones queue behind it. Dials
that are lost, and not refused, drew no penalty, even 77 of them. The load balancer's case was not
timed again.

## How the two languages are held together

Both read the same golden files, for batches and for messages. The differential fuzzer gives each of
seven writers a replica in each language. Every move must give the same edit in both, stamp and all,
and each replica hears only the other language's bytes. It passed 2,000 scripts of up to 200 moves
(`RUNS=2000`), and found no difference.

Seven bugs were planted to see whether the tests would notice:

| Planted | Caught by |
| --- | --- |
| The decoder drops a leading BOM | The differential fuzzer |
| Authors sort by UTF-16 unit | The differential fuzzer |
| R1 without its own-author case | The naive model |
| A list of unseen bursts starts one burst late | The transitive closure |
| Saved once acknowledged, though not stored | The cluster tests |
| A tab that was suspended blames its node for the silence | The cluster tests |
| A tab skips entries that came just before its own | **Nothing.** A test was added, and catches it. |
