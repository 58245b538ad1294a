# Questions for separate machines

One machine of 32 cores cannot carry the full-size fault run, and cannot lose a disk's unsynced writes on 30 nodes while its own laptops go on.
So these questions went to virtual machines.

## Why one machine is not enough

We tried the full size again at e0c1a882, with light watchers and seed 3301. Memory now fits: the laptops took 13 GB after two minutes, and the nodes 9.
The processors do not. The load average was 309, with compilers beside it, and one look at every copy took 78 s before any fault. We stopped it in its first round.
On a machine that did nothing else, [the last full-size run](fault-runs.md#the-third-full-size-run) had a load of 280, and a median save of 2 s.

## The questions

1. With processors to spare, do 30 nodes and 4,200 laptops keep every promise under faults, the five seconds included?
2. Does the commit journal survive a real loss of unsynced writes on all three homes?
3. Do 30 nodes carry ten desks, and while a rack loses power?
4. Do 90 nodes hold 2.5 times what 30 do?

The smallest cluster for the first three is 30 nodes of two cores, and four machines of eight cores for the laptops.
