# What the compiler costs

Nodes run with less inlining than the JVM's default, because 30 JVMs compiling the same code used
more processor time than any other kind of thread. That cut the compilers from 0.75 cores to 0.23 on
a small desk, and seen p99 from 47 ms to 37.

## The problem

With all 30 nodes and 4,200 laptops on one machine of 32 cores, `desk` saw the hot story at p99 207
to 496 ms. A profile of a node was flat. So we added up the processor time of every thread by its
name, over the ten seconds after the warm-up:

| | Cores |
| --- | --: |
| The nodes' optimising compilers | **6.0** |
| The laptops' event loops | 5.6 |
| The nodes' core threads | 4.3 |
| The nodes' I/O loops | 3.7 |
| The nodes' and the laptops' disk threads | 2.7 |

The largest part was not our code. Each of 30 JVMs compiles the same methods, and was still at it a
minute later. A real node pays this after each restart, just when its rack's laptops come back.

## The options

A small desk (9 nodes, 1,260 laptops, the whole big story and its 150 typists) on eight machines of
8 cores, each running every option in turn, since the machines differed more than the options did.

| Hot story seen p99, ms | Median | Best and worst | The compilers, cores | The core threads, cores |
| --- | --: | --- | --: | --: |
| As it was | 47 | 28, 99 | 0.75 | 1.05 |
| **Less inlining** | 37 | 16, 91 | 0.23 | 1.08 |

Less inlining was quicker on seven machines of the eight. Netty's pipeline makes very large
compilations, which gain nothing here: a node wakes for one small message at a time, and waits for
memory, not for calls.

Others that were tried, three runs each on a smaller desk unless it says otherwise:

- **No optimising compiler.** The core threads took 1.1 to 1.5 cores against 0.7 to 0.8. It wins the
  first minute and loses every later one. Tests, whose nodes live for seconds, use it.
- **The compiler at the lowest priority.** Seen p99 15 to 29 ms against 10 to 12, though on slower
  machines. No sign of a gain, and it needs a flag that warns.
- **Shenandoah for the laptops**, for its huge pages. No less processor time than ZGC.

## Wrong guesses

- That the time was in our own code. No method of a node had more than 4% of its thread. The
  kernel's locks, which we take to be the waking of other threads, had 17 to 20%.
- That a longer warm-up would do. After 75 s the compilers were down to half a core, and the hot
  story was still seen at p99 262 ms: the machine was full anyway. See [fan-out.md](fan-out.md).
