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

All of this is from a busy machine: three nodes, the command and one typist on six cores, with stories of 3.4 kB and cold JVMs.

| Design | At once | Stories a second | Nodes' CPU for each, ms | The typist's saved p99 before, ms | And during, ms |
| --- | --: | --: | --: | --: | --: |
| With a ledger | 96 | 236 | 17.8 | 21 | 287 |
| Without, while the host was far busier | 16 | 59 | 41.3 | 118 | 315 |

The two rows cannot be compared. The aim of 1,000 a second with typists unharmed is missed in both.
In the first run an export took 270 a second, with its wait for the index. One PUT took 0.24 to 0.33 s at 3 kB, 0.35 to 0.58 s at 31 kB and 3.9 to 4.2 s at 2.5 MB. One GET took 25 to 33 ms, 20 to 70 ms and 0.5 to 1.8 s.
