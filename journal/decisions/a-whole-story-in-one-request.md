# A whole story in one request

`PUT /api/stories/ID` makes a story from ninjs in one transaction, and `GET` gives it back so that the two agree exactly. An import only creates, so it takes no turn in a ledger: it opens, looks for rivals, and then writes.

## The problem

A tester who migrated 100,000 stories needed three writes for each, at 33 a second. The desk saw "Untitled" halves, formatting and dates were lost, and all arrived as today's drafts.

## Keeping two imports of one id apart

| Option | Verdict |
| --- | --- |
| The body's turn, as a PUT of the text takes | Built first. Each story also gets a ledger, which is a second story with three statements. It did not exclude a PUT of the headline, which has turns of its own. |
| One author for each id, so that only one content is saved under it | Not built. An author belongs to one user, and a dispute would leave the id unusable. |
| **Save an opening step, read, and see every rival's opening decided** | Built. Of two that do so, at least one finds the other. Only the lesser author cancels at once, so they do not cancel each other for ever. |

A reporter's embargo is noted before the transaction that sets it, and that note alone made a story exist. An import whose node died there would have left an empty story, and its retry would have got 412. Notes no longer count.

## What ninjs has no place for

Its schema forbids unknown properties, so the desk, the assignee, the state and the access list are `descriptions` with roles of our own. We did not map the state to `pubStatus`:
an archive's 100,000 `usable` stories would fill the queue of hand-ins, and another agency's kill would be hidden as spiked. A source's hold or kill is written into the note, which the desk sees.

A restricted story gets 409 until its id has that list. Setting the list first without asking would restrict somebody else's story if the id were taken.

## HTML

Our own HTML loses empty lines, and a parser collapses spaces. So an export has the plain text too, and an import takes that if, with the HTML's styles, it gives the very same HTML.
Comparing only the lines would not do: a plain body with empty lines between items would make a list count 1, 1, 1. The seeded round trip found one more case, a numbered item of white space alone.

Any other HTML is read as a paste is, with what would be false as plain text spelled out. That logic now exists twice, here and in the browser, without shared cases.

## Timing

The first figures were from a busy machine: three nodes, the command and one typist on six cores, with stories of 3.4 kB and cold JVMs.

| Design | At once | Stories a second | Nodes' CPU for each, ms | The typist's saved p99 before, ms | And during, ms |
| --- | --: | --: | --: | --: | --: |
| With a ledger | 96 | 236 | 17.8 | 21 | 287 |
| Without, while the host was far busier | 16 | 59 | 41.3 | 118 | 315 |

The two rows cannot be compared. The aim of 1,000 a second with typists unharmed is missed in both.
In the first run an export took 270 a second, with its wait for the index. One PUT took 0.24 to 0.33 s at 3 kB, 0.35 to 0.58 s at 31 kB and 3.9 to 4.2 s at 2.5 MB. One GET took 25 to 33 ms, 20 to 70 ms and 0.5 to 1.8 s.

### On a quiet machine

`bench import` has three nodes on a quiet machine of 32 cores, stories of 3 kB, and 300 keys a second. A calm save has a p99 of 6.6 to 9.5 ms there. **The aim is still missed: 514 stories a second, with a saved p99 of 60 ms.**

We had guessed that the nodes' CPU was the limit. It was the quota: each import opened two sessions of 4,096 each, so it weighed 12,000, and a user has 1,000,000 a second on a node. That is the 236 above.
Now an admin's imports are not weighed, and are held to the user's quarter of the core. A write also waits for its node's news of the save, where it polled after 2, 4 and 8 ms, and makes one read fewer. The two changes were not timed apart.

| Code | At once | Stories | Runs | A second | Nodes' CPU for each, ms | Saved median, ms | Saved p99, ms |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Before, partly on the quota's first burst | 16 | 9,000 | 2 | 337 to 358 | 12.3 to 13.8 | 6.2 to 6.7 | 62 to 101 |
| After | 8 | 13,500 | 1 | 294 | 12.8 | 6.0 | 85 |
| **After** | **16** | 13,500 | 1 | **514** | 9.0 | 6.7 | 60 |
| After | 32 | 18,000 | 3 | 610 to 625 | 12.2 to 12.5 | 11.0 to 12.0 | 107 to 193 |
| After | 64 | 13,500 | 1 | 762 | 8.2 | 16.5 | 243 |

The runs with 32 had search awake, and the others did not. We kept 16, the most that leaves the median alone. The p99 is as bad with 8, so it comes from stalls and not from the load. They were [the collector's pauses](imports-die-young.md).
In a profile on a busy machine a story costs each node's core about 0.9 ms, spread over six quorum reads and two saves. A thousand a second needs a request that takes many stories and shares those.

## What a desk does with them

The same runs, three of each. A request's figure is the median of 21.

| | 2,000 stories | 20,000 stories |
| --- | --: | --: |
| A stemmed search, ms | 27 to 30 | 26 to 307 |
| A take's sign-off, with its proof, ms | 100 to 102 | 88 to 96 |
| A list by `wire`, ms | 23 to 27 | 24 to 25 |
| `/api/names`, ms | 3.7 to 4.4 | 2.2 to 2.7 |
| `export`, s | 4.8 to 5.1 | 15 to 20 |
| `grep`, s | 1.7 to 1.9 | 3.1 to 3.2 |
| `archive`, s | 3.0 to 3.7 | 3.1 |
| `purge`, s | 2.8 to 3.3 | 4.2 to 4.7 |
| From the import's end until search is whole, s | 6.1 to 6.2 | 51 to 54 |

The last row is from before [the changes to the indexer](lists-under-load.md).

The worst gap was the list by `wire`. It read every story's row and ledger until its page was full: 143 ms with 500 stories, and 700 ms with 5,000, where it once stayed partial for 43 s. That was one run, on a busy host.
Putting the states into the index would make each sign-off index its story again, and they could lag. So a node keeps a bit for each state, by the hash of the story's id, and reads only stories whose bit is set. Bits are never cleared, and the disk has the last word.
`wire=none` cannot use that, and is still slow where nearly every story has gone out.

The Java and the browser's readers of HTML still have no shared cases.
