# A late home is not waited for

A node notes how often each home's vote comes last and late, and for a home where that is usual it asks the other two to pledge at once.
Beside a home that was seconds behind, that took its fellow's mean save from 118 to 189 ms down to 83 to 119.

## The problem

[Under ten desks](../runs/where-the-time-goes.md) a slow home's two fellows took 37 ms from a key's arrival to its save, against 8 in the best triple.
The wait for a third vote was one to four times the usual time of two votes, and the multiple *rose* whenever over a tenth of the waits were in vain. So one slow home got the longest wait.
Reading the code showed more: the node's slack was added to that wait, which is its beat of 10 to 40 ms, or its gap of up to 1.5 s.

## The options

All nodes changed between these every 12 s, three times over, in [two runs](../runs/separate-machines-in-0.5.0.md) on 30 machines. The figures are each turn's mean time from arrival to saved, in ms.
The first column is from a run with no node held back, for the third slowest node. The second is for the fellow of a node whose host withheld 38% of its time.

| When the homes are asked to pledge | An ordinary run | Beside a very slow home | Rounds of pledges a second, all nodes |
| --- | --- | --- | --- |
| As it was | 71, 79, 51 | 189, 118, 118 | 1,700 to 3,800 |
| For a late home, after the usual time of two votes | 113, 48, 45 | Not run | 3,100 to 8,300 |
| Always after twice that time, with no slack | 97, 39, 34 | 126, 84, 114 | 2,300 to 8,900 |
| **For a late home, at once** | 80, 50, 35 | 119, 89, 83 | 5,600 to 14,000 |

The machines drifted, and each row's first turn fell in a bad half minute, so the ordinary run decides little. The nodes' processor time was the same in all four.
The trial called a home late from 35% of late votes, which doubled the rounds of pledges in a healthy cluster. The rule as built needs 50%, and [still triples them](../runs/separate-machines-in-0.5.0.md#where-the-time-goes). [A stricter rule](../unfinished/late-among-all-votes.md) was tried and undone.

A slow home had been sent as many requests to pledge as keys, and only because it was slow. It is now asked only if the other two take four times as long as two votes do.
An overloaded node keeps the old wait, since [asking sooner there](in-sync-before-opening.md) tripled the rounds.

In `LateHomeTest`, with round trips of 10 ms and a home that is 30 ms later, the slowest of a hundred keys took 48 ms before, and now takes under 35.

## What was not built

A home could pledge on its own once it has two votes, and save the hop of being asked. That is worth about a quarter of a round, and passive homes are sent no votes.

## Wrong guesses

- We first counted a third vote as late if the steps were still unsaved. But pledges save them, so a late home would have looked prompt as soon as it was left out. The ballot says whether its vote came.
- An earlier trial of asking sooner [had lost](../runs/where-the-time-goes.md#what-we-tried). It asked all three homes, on every node, and its machines were all overloaded.
