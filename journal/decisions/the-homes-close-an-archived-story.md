# The homes close an archived story

A home that has the order to archive refuses every new edit, by quarantining its author. No node acknowledges anything once it has that order, which every later vote brings with it.

## The problem

The node that was asked checked for an archiving, and then the edit could wait for as long as a cut or a slow line lasted. It was saved and confirmed after `archive` had read the story.

## The options

These were compared by reasoning, and only those in bold were built.

| Option | Verdict |
| --- | --- |
| A saved step in the old story that names its last version | The testers' proposal. `archive` must work on a story that no node can load, and that can take no step. |
| Homes only ignore a late edit | It stays unsaved on its home for ever, where it holds up that home's reads, and comes as bytes after a restart. |
| **Homes quarantine its author** | R5 lets a home do that at any time, and the sender then drops the edit. The model needs no change. |
| **Look again before answering a script** | Alone it leaves an admin's laptop, whose subscription stays open, and lets an archived story change. It is needed too: one home may pledge an edit that the other two drop, and save it later. |
| Refuse access records as edits are | A node obeys a record before it is saved (R20), so one cannot be dropped. |
| **Finish the list's ledger with the order** | A late first list would otherwise govern the sign-offs of a successor that has none. |

## What is left

A tester's seed saved a late edit in the old story. One home was down, and another had lost its disk, so it had to take all that the third had. Nobody was told that the edit was saved, though an admin's laptop could have been.
We left that, and the oracle excuses it. A home that waited for its second source might never come into sync after a power cut (R18).

## The prices

- A write that is in the successor may be answered with 503 or 403, if the order reaches its node first.
- The order takes one more ledger read.
- An archived story whose logs differ is loaded, and not copied as bytes.
