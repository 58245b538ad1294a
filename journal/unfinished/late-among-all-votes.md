# Counting a home's late votes among all its votes

[The patch](late-among-all-votes.patch) cut the rounds of pledges under five desks from 2,100 to 4,200 a second to about 900. [Its reasons](../decisions/back-to-the-speed-of-0.4.0.md) still hold.

It was undone because `StandInTest.soItIsWhicheverPacketsItLoses` failed with it: beside a rack that loses a tenth of its packets, a key of seed 122 took 232 ms, and takes 73 without it.
We had no time to trace that. A lossy home may be late for most of its third votes and for few of all, and then the present rule helps. Or the patch may only have drawn the seed anew, and exposed another wait.
