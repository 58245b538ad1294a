# A request's cost is measured, and users take turns on the threads that pay it

An import borrows the bytes that the JVM says its thread has allocated, and ends after 3 s of that thread's time, and 2 s more for each million characters. Long computations run on a few platform threads, of which a user has one at a time, and sign-offs have their own.

## The problem

Each route estimated its memory from its input or from the stored story, and chose its thread likewise. But 184 kB of HTML can parse to 2 GB, 32 kB of story can be 96 MB of HTML, and 62 kB can take 0.6 s on a virtual thread that nothing preempts.

## The options

| Option | Verdict |
| --- | --- |
| Count attributes, comments and text nodes too | It is one more estimate of a library's insides, and the next shape of input or version of the library defeats it. |
| Walk the HTML as a stream | The parser moves nodes that it has already given, and style sheets, spans and feet need the whole page. Only exports are read so. |
| **Measure the thread's allocation** | Chosen. It counts garbage too, so it errs towards refusing, and it needs a platform thread. |
| A new thread for each small import | One user would have 64 of them, on as many processors. |
| **A queue for each user, served round robin** | Chosen, for imports and for reads. With two threads nobody waits for any one other user. |
| Choose a read's thread by measuring its answer first | The measuring is itself the work. So a read begins among the short ones, and begins again among the long ones if it asks for over 8 MB. |

## What it costs

Reading one body of HTML, as the thread's least time of several runs on a busy machine. The later figures include applying style sheets.

| Body | Size, kB | Before, ms | After, ms | Borrowed before, MB | Borrowed after, MB |
| --- | --: | --: | --: | --: | --: |
| A short story | 3 | 0.09 | 0.13 | 0 | 0.03 |
| Prose | 2,037 | 43 | 74 | 6 | 14 |
| 250,000 bold words | 3,000 | 323 | 335 | 100 | 192 |
| A table of 300,000 cells | 3,900 | 654 | 354 | 140 | 152 |
| 20,000 paragraphs of Word | 3,860 | 138 | 325 | 24 | 71 |

The last first borrowed 266 MB, and so would have been refused. Nearly all of that was garbage from `String.matches`, which compiles its pattern at each call.

## The oracle

`CostlyRequestsTest` takes the routes from the node's own OpenAPI document, and sends each of them seeded bodies and queries that are costly or malformed, on a heap of 512 MB. Meanwhile another user saves, imports, releases, kills and lists, each within 5 s.
Its user is an editor, so an admin's routes are only shown to refuse. It sends no hostile edits.

We expected it to pass once the reported bugs were mended. It ended a node on its first run, and had an answer cut off on its second: see [that bug](../bugs/quotas/long-html-ended-a-node-or-was-cut-off.md).
