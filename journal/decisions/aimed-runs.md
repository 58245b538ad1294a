# A planted bug that seeds seldom catch gets runs that are aimed at its fault

`simulate --aim FAULT` runs small scenes in which one staged fault comes again and again, each time when the last has ended. The six planted bugs that ordinary seeds seldom caught now name such runs, and the suite runs 100 of each kind without a bug.

## The problem

Any change to a message or a timer makes each seed another run. `pledge-without-witness` was first caught at seed 2,296 of the 5,000 that are searched, so about one redraw in nine would have missed it, and failed the suite.

It needs six nodes, a node that doubts its disk after a reboot, the right one of several variants of `LONE_WITNESS`, and then three seconds in which no other fault interferes. The staged cut also often ended before the edit was saved.

## What we measured

Each of the 26 bugs that the simulator must catch was run for 60 s on one thread of a busy machine, which is 100 to 400 seeds, or until four had caught it. Twenty were caught early enough to need nothing.
The rarest of those were each caught once in that time, by seed 42 or sooner. The other six:

| Bug | Ordinary seeds that caught it | Aimed at | Aimed seeds that caught it |
| --- | --- | --- | --- |
| `pledge-without-witness` | None | `lone_witness` | 4, 6, 11, 14, 22 |
| `one-witness-clears` | None | `lone_witness` | 0, 2, 4, 9, 10 |
| `ledger-chooses-when-outbid` | None | `sign_off` | 0, 4, 7, 8, 11 |
| `plain-fugue-parent` | None | `laptop_offline` | 3, 5 |
| `keep-catch-up-after-disconnect` | 148 | `loss_during_move` | 1, 5 |
| `save-on-two-votes` | 176, 358 | `split_vote` | 0, 15, 19, 26, 31, 39 |

Rows with few seeds ran out of time. The runs for `sign_off`, `loss_during_move` and `split_vote` were made before faults had to wait for each other.

## What failed

The first aimed runs let the faults overlap, as ordinary runs do, and kept the short cut. They caught neither of the witnesses' bugs in 45 s. We changed both at once, so we do not know which mattered more.

## The options

| Option | Verdict |
| --- | --- |
| Search more seeds | Each doubling costs minutes, and only squares the chance of a miss. |
| Leave these bugs to their scripted scenes | Four have one. But then nothing shows that the simulator's oracles and faults can find such a bug by themselves. |
| Make the staged faults commoner in ordinary runs | They would crowd out the mixtures that those runs are for. |
| **Aimed runs** | Chosen. |
