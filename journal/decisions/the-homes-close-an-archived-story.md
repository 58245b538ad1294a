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

## A home that is refilling

A tester's seed saved a late edit in the old story. One home was down, and another had lost its disk, so it took all that the third had.
We first had the oracle excuse that. A second reader found that the excuse also covered a home which had heard both sources, so we took it out and changed the rule: such a home puts a late step off until its second source has reported, which it needs anyway.
The stricter oracle then found that an empty disk gave an old write 10 s of its own, so a home that is copying goes by the date alone.

A home that its witnesses have cleared after a power cut cannot wait, since it needs only one source (R18). It may have voted for the step, so it takes it. That edit is then in the old story, and no script or ordinary laptop is told that it is saved.

## The prices

- A write that is in the successor may be answered with 503 or 403, if the order reaches its node first.
- The order takes one more ledger read.
- An archived story whose logs differ is loaded, and not copied as bytes.
