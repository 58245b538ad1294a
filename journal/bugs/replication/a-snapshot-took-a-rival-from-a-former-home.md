# A snapshot took a rival from a former home, and saved steps were dropped

A disk that may be old now takes nothing unsaved until both other homes have its placement. The model
found this in 20 steps, the first time that it had a forger, a move, reboots and a snapshot together.

**How it showed.** C had a forger's or a clone's Y, and was cut off and replaced by D. Three votes saved
X on A, B and D, and only a guest knew it. All three lost power, and A came back as a snapshot from before
the move, of which B and D had stored no later news. A met C first, and took Y. B and D then dropped X,
which was on no disk after that. `cluster recover` and the newcomer's records play no part.

In a second form, the snapshot had X. It dropped that when C objected, and B and D inherited its quarantine.

**The cause.** Disks that may be old count as intact for each other, since an old one can only lack
things. But A had gained something since it started, from a source that was no home any more.

**The fix.** `Equivocations.isTooEarly`, which did the same for a clean newcomer. It covers pledges,
quarantines and objections too. No move can have gone on without both other homes, unless two disks are lost.

**The test.** `OldDisksTest.aSnapshotFromBeforeAMoveTakesNoRivalFromTheFormerHome`. It deletes what B and D
remember of A. In life the move and the save must fall between two of the times at which they store that.

**The cost.** None in availability, since such a disk waits for both homes anyway. Speed was not measured.
