# A blackout under an aged hot story

## The question

[The whole fault run](separate-machines-in-0.5.0.md#the-fault-run) misses the five seconds after its two blackouts, in the hot story, though short runs keep them. Which step grows with the story's age?
One machine cannot start 30 cold nodes beside 4,200 laptops in the time that is in question, so this needs the fault run's own 30 nodes of four cores, and its twelve load machines.

## The answer

**The late copies were behind guests that downloaded the story edit by edit, on cold cores.** With [a cheaper download](../decisions/a-guest-loads-pages.md) the last copy changed after 3.2 to 4.2 s, where the old build took 4.4 to 10.6 s on the same hosts.

Twelve `faults load`s typed as in the fault run, with seeds 6530 to 6541, and the nodes printed traces of their first 14 s. Each blackout lasted 10 s.
A figure is the last change on any laptop of the first load's hot story, in seconds from when the last node listened. It comes from the laptops' traces, since we gave the machines back before the checks had ended.

| The story's age, minutes | 33206b44, first hosts | Other hosts, in turn: 33206b44 | The new download |
| --- | --: | --: | --: |
| 0.3 | 2.3 | | |
| 5 | 8.2 | 9.1 | |
| 6 | 6.6, with an empty disk | | 4.2 |
| 7 | 7.4 | 10.6 | |
| 8 | 7.7, with an empty disk | | 3.2 |
| 9 and 10, with an empty disk | | 4.4 | 3.2 |

The old build's traces also noted each downloaded edit, and the new build's did not. That favours the new one, but the untraced fault run had taken 6.8 and 10.8 s too. A figure over five seconds is also lengthened by the check, which then starts and keeps the laptops' machine busy.

## Where the time went

In the first hosts' second blackout, the story had 93 pages of about 1,500 edits. All but six laptops were current within 4.3 s. Those six may use only one node, and theirs were two slow machines that had listened late.

| Seconds, on one of those two | |
| --- | --: |
| It listens | -0.7 |
| The first page comes | 0.9 |
| Its own shards are in sync. Turns have taken 0.2 to 0.5 s, and each brought two pages. | 3.2 |
| The last page is in. Since then pages have taken two thirds of the core, at 25 ms each. | 5.2 |

So there were two costs, and both grow with the story: 17 µs for each edit, and a round trip for every two pages.
With the new download, the last step is the story's own homes. On slow machines they were in sync after 2.0 to 2.3 s, and the outage's keys then took one to two seconds to be saved and shown.

## The whole fault run

Does the fault run now pass at full size, with its loads, seeds and limits unchanged? The build also has three pairs of witnesses, which a node needs only among so many nodes, and which a blackout's start waits for.

**It did not pass, though every copy that answered had matched in time.** The build was b43a06e9. None of 2,715,169 saved edits was lost, and the hot story matched 3.1 and 4.3 s after the two blackouts. Its other eight rounds took at most 2.5 s.

Five of the twelve loads broke FIVE_SECONDS, in 19 stories. In each, one node gave no HTTP answer to the check's first requests after a blackout: two nodes after the first blackout, and one after the second. The run before had met that once.
The check did not record why, and we lost two of those nodes' logs by giving the machines back too soon. The third's shows nothing. We suspect the checker's own pooled connections, which a power cut leaves dead, but three loads named the same node. The check now records the reason.

**A second run, of 9bbae204 on other hosts, did not pass either.** None of 2,652,014 saved edits was lost. In all ten rounds and all twelve loads the last copy matched within 3.5 s, and the hot story took 3.5 and 3.0 s after the blackouts. Two loads broke FIVE_SECONDS, both after the blackout with an empty disk:

- A node answered one read of the hot story with 503, 7.6 s into the quiet. We did not trace it.
- In one load, seven first requests to two nodes failed with "header parser received no bytes". The JDK's client says that of a pooled connection that has died, and both nodes' logs show nothing. We have not changed the checker, which should dial afresh after a power cut.

The two builds, the first trace and the alternating blackouts took 193 core-hours of machines.
