# Large edits starved each other

An independent tester found it on real nodes. Forty reporters each had a paste of 3.9 million characters for one node. None was saved in 100 s.

## The cause

A full node discarded the upload of the user with the most, which was the one nearest its end.

## The fix

It discards one that has been silent for 5 s, or else the newest. So the oldest always ends.
Reserving the whole of an upload's room at its start would waste less, but a node learns its size in bytes only as it comes.
The cost is that two users who keep feeding the largest uploads can make others' large edits wait. One cannot, since a user may hold only 48 of 64 MB.

## The test

`PartialUploadsTest.theFirstOfACrowdEnd…`.
