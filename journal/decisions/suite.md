# The suite on two cores

The whole suite must pass on two cores, and we cut its time only in ways that check no less. It
takes 28.5 minutes there, which **misses the 15 that we hoped for**.
It has since outgrown that aim, and [runs in stages, with a core for small machines](suite-in-stages.md).

## The problem

The suite must pass on two cores, and we hoped that it would also take under 15 minutes there. It
does not. The two cores are about 85% busy throughout, so running more side by side would gain
little. Most of the work is starting JVMs.

Each figure is one run from a fresh clone, pinned to two cores of a 32-core machine. Load on the
other cores slowed ours, up to twice.

| Seconds | 6c7cd52, load 20 to 250 | 972ffa0, load 80 to 290 | ba58a2c, with the nodes' cache, load 30 to 60 |
| --- | --: | --: | --: |
| Building, and the modules' own tests | 133 | 260 | |
| `SimulationTest` | 214 | 275 | |
| `FullMemoryTest` | 197 | 324 | |
| `ChangingClusterTest` | 170 | 299 | 171, with one more step |
| `SignOffFaultsTest` | 91 | 103 | 31 |
| `FaultRunTest` | 72 | 87, failed | 60 |
| The web suite | 344, on two other cores | 393 | |
| In all | 26 minutes, before the web suite | 47 minutes | not run |

**The whole suite passed on two cores at cb5f7b0, in 28.5 minutes** from a fresh clone, with the
rest of the machine nearly idle. On 24 cores it takes a little over 6.

The earlier failure had nothing to do with the cores. The fault run still gave `put` an option that
had just gone (aecaeca), and a node that had been away answered a revoked token with 404 (77ff448).

## What was tried

| Change | CPU seconds | |
| --- | --- | --- |
| Maven without the optimising compiler, and with the serial collector | A checked build: 228 to 113 | Kept |
| Trials sign their own tokens | About 1.3 for each, which took a JVM | Kept |
| `FullMemoryTest`'s nodes without the optimising compiler | 337 to 421 | Lost. We guessed that compiling was its cost, but it is reading and checking 60M characters again and again. |
| One class archive for every command | Three nodes for 12 s: 20.8 to 16.1; `init`: 2.5 to 1.9 | Left, since nodes now have an ahead-of-time cache |
| The parallel collector for the simulator | 400 seeds: 169 to 154 | Left: too little to be worth an option |

What remains could be had only with fewer seeds, smaller stories or fewer restarts, so we stopped.

## Side by side, and the quick suite

The suite has since grown to 2,774 tests, and **both of its aims are missed**. Each figure is one run at 254160b8
on 32 cores. The two runs overlapped for three minutes, and the suite has not been run on two cores again.

| | Minutes | Aim |
| --- | --: | --: |
| `./quillhouse test`, from a fresh clone | 19.2 | 15 |
| Its two builds, which the Java tests wait for | 4.5 | |
| The trials, in ten processes | 12.9 | |
| Beside them: the web suite, in four; the modules | 8.6; 5.5 | |
| The timed tests, alone at the end | 1.8 | |
| `./quillhouse test quick` | 3.9 | 3 |

Nearly all of the quick suite's time goes on compiling every module again with Error Prone. Its Java tests take
seconds, and its 300 seeds 34 s.

## Lint beside the build

Error Prone now runs in `./quillhouse lint`, which shares the files among several compilers and needs no build. All files took 55 s and 7.7 CPU
minutes, at a load average of 80. One file takes 13 s. The tests no longer wait for it.

We had also been fooled by the old way. After a quick build, Maven took the classes as up to date, so the checked build that followed checked nothing.

One run of the suite at 53bbe53e failed one test, and only the end of its log was kept, which did not name it. Another run of that commit passed. The suite now
repeats its failures last. We suspect the late write in `ScriptFaultsTest`, or `ZooKeeperSecurityTest`, and changed both. At a load average of 230,
`BadDisksTest.aNodeWhoseDiskFailsHasLeftHelix…` failed once too. A node gives up leaving after a few seconds, and we left that as it is.

## Tests that failed by chance

Each of four runs in a row failed one or two of 2,900 tests, nearly always different ones, and mostly in the browser.

| Test | Cause | How we knew |
| --- | --- | --- |
| A long paste is there after a reload | It waited for "edits on this laptop", which "0 edits on this laptop" also matches, and reloaded before the paste was stored. | A log of the top bar showed the zero for 115 ms. |
| Tab reaches every control | The page's fault: a notice was removed and made again while the laptop moved to a nearer home. | We first blamed the focus's trip through the browser's own controls, and rewrote the test. It failed again in the next run. |

The Java tests and the linter now run at a lower priority than the browser's, since the simulator and the model fill every core for minutes.
They also run in alphabetical order, which puts those two after the tests of real processes. One run at 27991a44, with little beside it, took 16.2 minutes for 3,027 tests, so the 15 are still missed.
A browser test that fails now prints what its pages showed. The first time, that gave the cause at once, after a wrong guess from the message alone.

## Two cores again

The suite now takes about 290 CPU minutes, so it would take about two and a half hours on two cores. We tried at 38992134, on two cores of a full machine, and stopped after 46 minutes, still in the browser's tests.
One of those had failed, "an upload that breaks off saves nothing", and stopping the run lost its message. So **the suite has not been shown to pass on two cores** since it grew.

## The suite on starved processors

One run at f32bd2d4 had a low priority at a load average near 290, and some tests took twenty times as long as usual. It showed no wrong answer.

| Failure | What we found |
| --- | --- |
| `FullStoryTest`, a hash that differed | It is the hash of the first 52% of the text. The refill had not ended. |
| `JavaLibraryTest`, `CustomersAfterRestoreTest` | Each met its limit for the whole test. |
| `HttpPutTest`, `FullMemoryTest`, `GreedyUserTest` | Requests or saves ran out of time. For the last, that is inferred. |
| `LargeStorySearchTest` | It assumes that no index is open before its question, but one opens by itself after 120 s, and a big story's words may then lag. That is the likely cause, and we left it. |
| `ArchiveTest` | [An order's timeout](../bugs/access/an-order-timed-out-while-its-node-waited.md) |
| `LaptopsCommandTest` | [The test ended its input too soon](../runs/changed-tests.md#the-end-of-laptops-input). |
