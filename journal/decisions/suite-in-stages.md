# The suite runs in stages

The suite runs in five stages, so that tests of real processes never share the cores with the simulator, and no test is retried.
`test soak` repeats a test on loaded cores to find its races, and `test core` is the part that fits a small machine.

## The problem

Five of nine runs in CI failed, each in one test of about 4,000. On 32 cores, ten Java clusters and four browsers could overlap `SimulationTest`'s 32 threads and
`PlantedBugsTest`'s 16 JVMs. The Java tests ran under `nice`, which lowered their nodes too. A run took 19 to 28 minutes, and showed no failure until it ended.
The number of seeds went by the cores, so CI ran 3,000 that a machine of eight never saw.

## The options

| Option | Verdict |
| --- | --- |
| Retry a failed test | No. Both failures that we traced this time were bugs of the product. |
| Let browser tests excuse a 503 | No. That checks less. |
| Pin each cluster to four cores | Not tried. A cluster mostly waits, and would lose the idle cores when its JVMs start. |
| A tag on each test of real processes | No. A forgotten tag would put a test beside the simulator. |
| Four packages that only compute, and all else later | Chosen. A new test is safe unless it is put in one of the four. |

A dry run found 77 classes in the simulator's stage, 107 in `processes`, 15 with `timed` tests and 2 with `alone` tests.
The numbers of forks are a judgement, not a measurement: on 32 cores, eight Java clusters beside five browsers, and then five timed classes.

**The whole suite had not been timed on a quiet machine when this was written**, so its aim of 30 minutes on 32 cores is not yet shown.
On a full one, `compile` took 1:46, `archive` 3:38 and `lint` 4:34.

## Soaking

A round through Maven cost 15 to 18 s on loaded cores with no test in it. So `soak` calls JUnit itself, through the class that `PlantedBugsTest` uses, for 4 s.
It keeps the nodes' logs of a failed round. With those it traced [a failure that seven runs alone had not shown](../bugs/wire-scripts-and-backups/archive-gave-up-on-busy-homes.md), in its first round.

## The core

We expected all unit tests, all scenes and 300 seeds to take 30 CPU minutes, and were wrong. Each column is one run from a fresh clone, with its dependencies cached, on two cores
of a machine at a load average of 30 to 75. Its host stole up to a third of the time, and a seed cost three times the 0.4 s of a quiet machine, or more.

| CPU minutes | First try | Second try | Third try |
| --- | --: | --: | --: |
| The editor's unit tests | 7.4 | 4.3 | 2.4 |
| Seeds: 300, 100 and 40 | 6.2 | 4.2 | 1.2 |
| Java's modules | 6.9 | 7.6 | 5.6 |
| The simulator's scenes | not ended | 2.4 | 1.7 |
| Real processes and a browser | not reached | 12.2 | 5.0 |
| Minutes in all, with the build | stopped at 22 | 23.2 | 11.5 |

The third try passed its 1,816 tests, and is what we kept. The first two each met tests that other changes had just broken.

- Vitest's `--exclude` does not reach a project, so the first try ran the files that it meant to leave out.
- Leaving out the slowest scenes failed, since three more slow ones were written within the hour. The core now lists the scenes that it takes.
- Most of a short run of seeds is the optimising compiler: 100 seeds took 4.1 CPU minutes with it, and 300 took 6.2. Without it 100 took 4.8, so it pays only from about there.
- The core does not rehearse the nodes' cache, since it starts only a few clusters.

## The likeliest failures

These fifteen were ranked by reading. Only the first two had failed in CI.

| Test | What we did |
| --- | --- |
| `LiveHeapTest` | [Fixed a bug of the product, and a race in the test](../bugs/quotas/sealed-pages-were-not-counted.md). |
| A kill that was left in doubt | Nothing more. Its cause, a sign-off during a tab's move, had been fixed. |
| Both fault runs, `SignOffFaultsTest`, `AfterRecoverTest` | Nothing. They check the five seconds, ran on idle cores already, and can fail when the product misses them. |
| `EmptyMemberTest` | It starts no JVM while its clock runs, and runs alone. **Its margin is still small**: it missed its 15 s once beside other tests on six cores, with a quarter of their time stolen. About 12 s of them are the product's own waits. |
| `BadDisksTest`, `ZooKeeperSecurityTest` | Nothing. They race a node's own limits of 10 s, and ran on idle cores already. |
| `ChangingClusterTest`, `SilentFormerHomeTest`, and also `HostNamesTest` | Moved to idle cores. With `--replace-after 3`, a stall rightly moves shards. |
| `GreedySearcherTest` | Its 9 s begin at the first refusal. |
| `LostReservationTest` | Moved to idle cores. A version in memory would not notice a fix in the command. |
| A tab that stands still | It runs on a scripted clock, and fails if the tab's excuse for a late timer is removed. |
| A token that expires | Nothing. Its 20 s begin when it is signed, and equal any test's limit for opening a page. |

## The browser's sleeps

Four sleeps of 300 ms stood for a colleague's edit reaching a page that holds it back. They now wait for that message, in `Tab.receives`.
We first waited for the bar "Catching up", which a live edit never shows.

The other sleeps remain. Most let at least 1.1 or 3.1 s pass on the page, or pace a typist, or give a wrong write time to happen, and a slow machine only lengthens those.
We did not move the page's clock, since the laptop would take the jump for its node's silence. The 3 s in `offline.test.ts`, before a tab is stopped, still stands for an event.
