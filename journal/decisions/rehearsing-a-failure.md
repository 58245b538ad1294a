# The rehearsal includes a failure

The rehearsal that makes a node's AOT cache now gives its laptops standbys, and pauses, kills and restarts a peer while they type.
A survivor's core thread then threw away two compiled methods in the half second after a kill, where a node with no cache threw away about 25, but **no gain in the worst key has been shown**, and the 25 ms are still missed.

## The problem

A real kill cost the worst key 105 to 620 ms, and a simulated one 16. We recorded each key of `bench failover`, each thread's time, and the JVM's deoptimisations, on three nodes with 1,260 laptops.
They had six cores of a busy machine, so **every run is void as a timing**. The order of events was the same in each:

| ms after the kill | What happens |
| --- | --- |
| 0 to 65 | The process is dead and its sockets are still open. We take that for the kernel freeing its memory first. So a kill begins as a pause, which the simulator's does not. |
| 35 to 65 | By its settings, a loaded peer suspects it: 8 ms of quiet, a timeout of 10 to 40, and four beats of caution. |
| 50 to 120 | **The generator stalls**, for 27 to 172 ms in four runs. One process gets the ends of all those laptops' sockets at once, in code that has never run. Every key waits, on every node. |
| 65 to 200 | The survivor's core deoptimises the paths of offers, pledges and TLS, and loads the classes of its first log line. |

At a run's third kill, the worst key of the first quarter of a second took 39 to 85 ms, against 109 to 224 at its first. That node had fewer laptops, though.

No survivor was short of CPU: its core thread ran 35 to 50% of the time. ZooKeeper, Helix, handshakes and loading stories had no visible part in the first second.
Helix's controller shows 3 to 4 s after a node *returns*, with a collection of 48 ms.

## The changes

- The rehearsal's failure, which adds about 10 s to a build. Its laptops used to know one node each, so no code of standing in had ever run there.
- `bench failover` reports the generator's worst lateness during each outage. A run is void only by its p99, which hides a stall at the one moment that matters.

## A wrong turn

Starting the flight recorder by an option appears to make the JVM ignore the AOT cache. So our first comparison, 186 ms against 109, was of two runs without it, and was noise. With the recorder attached later, the new cache's
worst key was 224 ms, in a run whose generator stalled for 70. The old cache's deoptimisations were not counted.

## What is left

- Give a failed node's laptops a generator of their own, or warm the generator's failure path. Until then the figure for a kill is partly the generator's.
- Once, with no cache, a rack was killed just as a restarted node became ready, and keys waited 1.3 s for that cold node.
- A cut, a power loss, a slow disk and a lossy link were not timed here.
