# Large edits starved each other

An independent tester found it on real nodes. Forty reporters each had a paste of 3.9 million characters for one node. None was saved in 100 s.

## The cause

A full node discarded the upload of the user with the most, which was the one nearest its end.

## The fix

A user who loses an upload joins a queue, and then gives way only to those ahead. An upload that has been silent for 5 s goes first.
One that has taken two minutes loses its place, so a crowd on lines that slow can still starve.

| Other option | Why not |
| --- | --- |
| Discard the newest | We built it, and it saved all forty in 18 s. But [two users could keep all others out](unfinished-uploads-keep-others-out.md). |
| Reserve the whole of an upload's room at its start | A node learns its size in bytes only as it comes. |

## The test

`PartialUploadsTest.aCrowdsUploadsAllEndInTurn`.
