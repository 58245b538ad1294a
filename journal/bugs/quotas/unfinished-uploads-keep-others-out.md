# Unfinished uploads kept others out

A second reader of a changed test found it, before any release. It was not staged on real nodes.

## The cause

[Our first cure for starving uploads](large-edits-starved-each-other.md) always kept the oldest. So two users who never finished theirs could hold all the room.

## The fix

The largest goes first again, unless its user is in the queue. A user who does that again after joining it can delay others' large edits for two minutes.

## The test

`PartialUploadsTest.aFullNodeTakesRoomFromWhoeverHasMost`, which is as it was, and `aPlaceInTheQueueIsNotKept…`.
