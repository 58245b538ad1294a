# A first try at breaking scripts' writes, restores and the heap budget

Somebody who wrote none of these parts tried once to break them, as scripts and operators would. It found seven faults:
five are fixed, and two are [known issues](../../docs/known-issues.md). One stall is unexplained.

Each case ran once, on three or four real nodes with the default heap, at commits from 1a88519f to a5b735d5. Nodes and load shared
four cores of an overloaded machine, so the times say little. Only Java laptops were used.

## What broke

| Case | What happened | Now |
| --- | --- | --- |
| A PUT with `?only-own=True`, as Python spells it, or `=1` | The guard was off, and a colleague's words were replaced with 200. | 400 for any value but `true` or `false` |
| A PUT of a form, as `curl -F` sends | The form's boundaries became the story. | 400 |
| A reader returns a story that an editor had filled | It was refused for good at 6.8 of 8.4 million characters, since returned edits were judged by the returner's role. | Whole in 26 s |
| A reader returns 490 PATCHes, with a limit of 640 authors | It was unfinished after 90 s. Near a limit each round saves a little, yet the pause between rounds grew to 30 s. | Whole in 46 s |
| A restored cluster is lost before its first backup, and the same backup is restored again | No file had that cluster's receipt key, so what it had saved waited for its authors. | `--old-dir` gives the keys too |
| The same, with no `--old-dir`, after an archiving in the lost cluster | The story was open again with its banned words, and `restore` said nothing. | **Open.** `restore` now names the folder that it read. |
| `--receipt-keys` of an unrelated cluster | They were taken without the warning that missing keys get. | **Open.** A backup must name its own cluster, and not only the first. |

A misspelled parameter's *name*, such as `only_own`, is still ignored. A backup that is given as the keys is refused with only "Input length = 1".

## What held

**Scripts.**

- No spelling of a condition got past 428 or 412: `*`, a weak or unquoted tag, an empty header, or `If-None-Match` alone.
- CRLF and a byte order mark gave the clean text. UTF-16, Windows-1252, gzip and a final Ctrl-Z were refused with their line and byte.
- Of 31 odd or malformed PATCH bodies, each got 400 or 412, or made exactly the change that it named.
- Three users raced PUTs on random nodes for 100 s, with timeouts from 50 ms, five pauses of 5 s and three kills. 172 won and 206 got 412.
  No tag had two winners, no winner was lost, no loser landed, and no current tag was refused.
- Meanwhile two robots patched figures beside 1,681 keys, and gave up on 202 of 368 requests. No figure went back or was doubled, and no key refused a PATCH.

**Restores.**

- Two clones of a laptop, with the same unsent edit, came back after a restore and both typed on. Every word was there once.
- Four restores in a row from two backups, with old and new copies returning, doubled nothing and undid no delete.
- With no keys, `restore` said so, and the laptop named the authors that it awaited. A damaged or missing file of keys was refused by name.
- A reader returned a reporter's whole share of a 12 MB limit, 8.6 million characters, in about 30 s.

**Archivings.**

- Three stories were archived at once during a backup, one of them under a typist and a robot. Every acknowledged write was in the successor.
- Both that backup and an earlier one restored all three, a successor's successor, and a story made after the earlier one.
  A reader's laptop brought later corrections back in place. A damaged record stopped the restore, and was named.

**The heap.** In all 42 samples the live heap after a full collection was below the count, and no node died.

| Case | Highest live heap, MB | Counted, MB |
| --- | --: | --: |
| 4,200 laptops type on one node | 48 | 90 |
| Beside them, one user reaches eight limits with pastes, opens, unread answers and half-sent PUTs | 181 | 251 |
| Nine users paste 70 million characters through all three homes, while six slow readers hold a story of 35 million | 333 | 353 |

All nine users' pastes were saved. Six of the greedy user's twelve were still waiting when the run ended, with that user still over
the limit of open stories. A newcomer could open and save meanwhile.

## Unexplained

A bystander who could use only the loaded node waited up to 11 s for a key during the pastes, and up to 23 s beside the greedy user.
The load, other programs and the full collections all took from the same four cores, so this may be no fault of the node's. It needs a run on a quiet machine.

## Reading the architecture

The classes that were followed from ARCHITECTURE.md did what it says. It left out what a reader meets on the way: the three views
of a story that lower packages hold, `onSaved`, receipts, witnesses and the cover of a refill. It now names them.

`QueuedReadsTest` had failed since the one budget, and [was replaced](changed-tests.md#reads-that-wait-and-returns). The new test
caught a planted bug: an evicted story that is still read was not counted.
