# A write reads only what has come since the last

A story in memory keeps three small summaries from one script's write to the next: the order of its visible text, the steps in each section, and the tally of its records.
Each is brought up to date from the new edits, and is worked out afresh whenever that is not plainly right.

## The problem

[A robot keeps its author](a-robot-keeps-its-author.md), but each write still read the whole history several times. After a night of 43,200 writes, one took about 100 ms of a processor.

## The options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Keep a `Replica` between writes | It needs a second copy of the history, which is 50 MB by morning, and a place in the heap's budget. |
| Update the summaries on the core, with each edit | Every keystroke in every story would pay, and field changes that come out of order would make it quadratic. |
| A cache beside the routes, by story | A purge, a restore and a reload would each have to clear it. |
| **Summaries that hang on the history, and that readers update** | They go when the story leaves memory, and hold no words. |

## What reads the history now

| Part of a write | Before | Now | Reads it all again when |
| --- | --- | --- | --- |
| The order of the text | A walk | `KeptOrder` follows the new edits | An insert has a sibling, follows deleted text or is in another section, or the text has over a sixteenth as many pieces as the history has spans |
| The PUT's condition | A count of every span | The counts go on | Another request has them, or has taken them further |
| The records | A sort of all field changes | `WriteRecords` adds the new ones | The same, or a record arrives before one that it follows |
| The heads | Every stamp | What the causal index knows anyway | The version is an earlier one |
| A frozen copy | Copied the list of field changes | Shares it | Never |

`KeptOrder` has no rule of order. It takes only an insert whose anchor is the very one that it would itself give for some position, so the insert has no sibling.
`FrozenStoryTest` compares it with a walk of a new copy, among three writers and for earlier versions.

The summaries take under 3 bytes for each span, beside the history's 20, and no budget counts them.

## What it gains

One robot changed two of twenty figures with each PUT, against a story in memory with no cluster. Each build ran once, for at most 40 s, and the parts were not timed apart.

| Writes so far | Before, ms of processor a write | Now, ms of processor a write |
| --: | --: | --: |
| 2,000 | 5.7 | 0.36 |
| 4,000 | 7.5 | 0.26 |
| 43,000 | not reached | 0.09 |

The last column falls as the JVM compiles. A real write also pays for its ledger and its saves, which do not grow.

## What still grows

A GET and a proof walk the history, so a robot that reads before each write, as one that sends PATCHes must, pays for that read. So do a PATCH's check of its version, a write to formatted text or to fields, and the search index.
