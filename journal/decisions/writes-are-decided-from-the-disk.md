# A script's write is decided from the disk

A home judges a write's transaction by its opening step whenever it would log it, and a home that alone has a PUT holds back its votes for keys.
No timer decides anything, and neither R5 nor the model changes: a cancellation is a first content, and a held vote is a late one.

## The problem

[A key cancels a PUT](a-key-cancels-a-put.md) assumed that a key which overtakes a PUT is pledged. But the PUT's own home can vote for the key, while its larger PUT is stuck on another connection.
A restart then brought the PUT by a path that judged nothing. The 30 s were a timer, with a thread and a whole read for each write.

## The options

These were compared by reasoning, and only those in bold were built.

| Option | Verdict |
| --- | --- |
| Log the cancellation with every vote for a key | The testers' proposal. Each key that merely crosses a PUT on the wire is then a dispute. That reopens the story for all its readers, and counts among the robot's 100, after which it is refused for good. It also leaves a key that the PUT's home and one other pledge. |
| Cancel when the key is known to be saved | A passive home learns that a second later, and a power cut in between loses it. |
| A second step that commits the write | That step can be left with one home in its turn. |
| **The PUT's home holds back its votes until a second home has the PUT** | A crossing key waits for one round trip, and causes no dispute. A stuck PUT makes the key take the pledges of the other two, which cancel it. |
| **Judge by the opening's date at each offer, and never copy that step as bytes** | It needs no timer, and no list on the disk beside the story. |
| **A home that is copying quarantines the write if a source lacks it** | After a power cut all three are copying, and would otherwise take anything. |

## Wrong guesses

- We first judged every opening by its date. A node whose clock is a minute slow could then make no write. So an opening that arrives has at least 10 s, and only one that is read from the disk can be overdue at once.
- The count of a PUT's steps was compared with saved steps only. After a restart all of a log is unsaved, so unsaved steps are counted too.
- Cancelling without a quorum read would cost a dispute whenever a home had missed a write's second step.
- A dispute over a write raised the alarm for clones if the opening was not yet known to be saved, as after a restart.

## The oracle

`simulate --writes` leaves writes with one home by losing its large packets, and then types, kills, reboots, wipes and archives. `LateStepOracle` looks only at the disks: an edit that two had not had when a key was published, 34 s had passed or the story was archived is never published.
It is a scene of its own, so the ordinary seeds keep their workloads.

On the code before this change, 21 of its first 150 seeds failed: 11 after a key, 4 after 30 s and 6 after an archiving. That build lacked the timers too, which the simulator never ran.

## Why a crossed cancellation still needs three homes

Suppose that A has the write, C has its cancellation, and B is down. B may have pledged the write, having seen its own vote and A's.
If A and C pledged the cancellation and A then lost its disk, B and C would each have a pledge, and nobody could tell which was saved.
So a cancellation must outrank a pledge, and may do so only once two homes have promised on disk never to take the write. That is a second ballot, in R5, in the rules for copying and in the model. We did not attempt it.

## The prices

- While a PUT is with one home and another home is down, that story's keys wait for the PUT to arrive.
- A story with an open write stays in memory for up to 32 s, unless memory is short.
- A story whose logs differ in a write's transaction is loaded after a crash, and not copied as bytes.
- A late write that meets its cancellation is a dispute, so with a home down that story's scripts wait.
