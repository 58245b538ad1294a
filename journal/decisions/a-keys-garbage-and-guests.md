# A key's garbage, and guests that leave

A key now gives the disk one object, a spare stream's repeats are skipped unread, and a guest lets go of a story within two seconds of its last laptop.
That took a quarter to a third off the garbage of the nodes' own code and half off the votes and streams of laptops that change story, but **halving a key's processor time is missed again.**

Unless a figure says otherwise, it is a single run on four cores of a busy virtual machine.

## The problem

A key cost about 155 µs and 9 kB in `capacity`, against targets of 45 µs of the core thread and 5 kB. Garbage matters twice, since it sets how often a node pauses.
These are shares of all of a node's threads at c6f06538, from async-profiler.

| Part | `capacity --only 3000`, % | Five desks, % | Ten desks on 30 machines, % |
| --- | --: | --: | --: |
| Writes to laptops, or all of the I/O threads | 24 | 27 | 21 |
| The disk's thread | 15 | 6 | 6 |
| Forwards and notices, on the other homes | 8 | 3 | 3 |
| Offers, once their news has come | 5 | 2 | 2 |
| Votes coming in, with the saving that follows | 5 | 2 | 2 |
| Streams coming in | 1 | 3 | 3 |
| Writes to other nodes | 4 | 3 | 3 |

So all that a key does between nodes and on disk is under half of a node in `capacity`, and a quarter on a desk.

## The roofline

The nodes' own code takes 8 µs a key in `bench key` when it fits in the cache, and 32 to 42 when it does not. In real processes the same code took about 96.
Only 8% of that was in code that the optimising compiler had not reached. We infer that each turn finds its code and its shared data cold after the kernel's work,
so larger batches gain more than shorter code does. This machine has no counters to confirm it.

## Each change alone

`bench key`, with a node's own collector and options. Garbage repeats to within 1%, and time only to within a tenth.

| Garbage for each key, kB | 60 typists | 3,000 typists | Ten crowds on nine nodes |
| --- | --: | --: | --: |
| Before | 4.73 | 5.51 | 16.13 |
| Change 1 | 4.20 | 4.65 | 15.73 |
| Changes 1 and 2 | 3.70 | 4.14 | 10.57 |

Run at the same time as the old code, changes 1 and 2 took 3,000 typists from 33.5 to 31.4 µs a key, and the crowds from 64.7 to 59.0. That is about the noise.
This benchmark has no journal and no search, so it leaves out part of change 1.

1. **`StoryWrite`.** Each home made three values for a key, one of them a copy of the story's whole last log record, and search then read the story's id back out of one. Now the disk's thread spells
   them out in one buffer. The journal applies a write by replaying its record, which removed a second copy of that logic. Nothing on disk changed.
2. **Repeats.** A guest made objects of all three homes' copies of an edit. It now reads the author and the number, and passes over the rest. With that went a dozen lists, lambdas and look-ups,
   and a second check of a key that builds only on its own author.
3. **Guests.** `bench key` has none that leave. So 120 simulated laptops on nine nodes typed a key a second, and changed story once a minute.

| Messages between nodes, for each key | Before | After |
| --- | --: | --: |
| `Edits` | 5.48 | 1.61 |
| `Votes` | 4.42 | 2.91 |
| `TellSaved` | 0.60 | 1.22 |
| `Forward` | 2.05 | 2.04 |
| All, with heartbeats | 24.6 | 19.4 |

A guest had followed a story for 20 s after it passed its typist on, and no home can be passive meanwhile. A standby that left woke a passive home too.
A home now also defers a guest's own keys in its stream, which saves three packets for each.

## On real processes

`capacity` took 10.0 and 9.8 kB a key at 3,000 laptops before, and 7.8 kB at 2,500 with the three changes, where a node's fixed work weighs more. **The target of 5 kB is probably still missed.**
Its times are void, since the generator's one core was full. Reading the threads' names each second was 3% of that garbage, and has since been made cheaper.
Nine nodes against three, and Hocuspocus, were not measured. Nothing was removed of [what grows with the cluster](crowd-nodes.md#links-still-grow-with-the-cluster).

## What was not built

| Design | Why not |
| --- | --- |
| One log for the whole node, with each story brought up to date once a second | We estimate a tenth of a node in `capacity`. But anti-entropy compares the states that disks pass through. A passive home would skip most of them, so every busy story would look as if it needed a repair. |
| One socket for both directions between two nodes | Under ten desks it would save about 700 of a node's 10,000 packets a second. The two connections would then end together, which the simulator does not model, and R15 rests on how they end. |
| Notices in place of the streams between homes | Those streams are deferred already, and now skipped. It would gain about 1%, for a third fan-out and another message. |
| One stream for each guest | A guest would have to detect its home's failure, where today the first of three streams wins. |
| One vote for a whole turn | [It was built before](a-key-between-homes.md#the-stream-which-lost), and gained nothing. |
| Longer turns and fewer commits | About 15% of a node in `capacity` is paid for each commit. It is the largest lever left, costs latency, and was not timed. |

So passive homes stay, a guest is still sent each edit three times, and the path has one class more than it had.

## What failed

- **A guest that stopped following, but kept the story in memory.** Two seeds of 44 found its copy behind after five seconds. It now drops the story.
- **Dropping it in spite of a quarantine.** The guest forgot whom it had quarantined, which `DisputeTest` and `StalledShardTest` showed.
- **Deferring every key that a guest had forwarded.** A guest that stands in for a slow node forwards keys that the homes have already, gets no votes, and learns of the save from the stream.
  One seed of `StandInTest` then had a wait of 205 ms. We found this cause by reading, since any change drew another run. Only keys whose vote the guest was sent are deferred now, and no test stages that case.
- **The JVM's own limits on inlining** saved 4% of the garbage and no time, as before. The parallel collector's cheaper barrier saved none either.
