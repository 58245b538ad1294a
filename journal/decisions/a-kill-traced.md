# A connection that has ended excuses nothing

Once its node's connection has ended, a laptop offers each key to its standby at once, whatever download or stall came before. With real laptops that cut a kill's worst key
from 397 to 604 ms above calm to 33 to 114, and **the target of 25 ms is still missed**.

## The problem

On the quiet machine a rack's kill cost the worst key 342 to 589 ms, and [seemed worse than in 0.3.0](../runs/a-keystroke-in-0.4.0.md). We traced each laptop's messages, each key's steps on every node,
each thread's time running and waiting for a processor, and the JVMs' pauses. [The patch](a-kill-traced.patch) has the tracing, and switches for the two changes.

All runs here had seven cores of a busy machine. The generator's lateness at p99 was over 5 ms in every one, so **they are void as timings**, and show only causes and large differences.

## The cause

In one run, 363 keys were typed on laptops that already knew that their node had gone, and had no earlier key waiting. All but one were offered to the standby within 20 ms. That one waited 348 ms, until its laptop moved.
It was seat 873, which is 9 × 97, and one laptop in 97 is a real one.

Netty ends every read with the same event, also the read that finds the end of the stream. The Java laptop takes a read with no whole message for a part of a large one: 709 such "parts" came in a run with 710 ended sockets.
After a part, no answer is late for 600 ms, so that a slow line is spared a second stream. The excuse ends if the standby sends edits, so only a typist in a quiet story waited.

Neither the light laptops' socket nor the simulator's has that event, which is why the simulator showed 16 ms. A whole desk has about 14 real laptops on a rack, so the benchmark's worst key
depended on whether one of them typed within those 600 ms.

## The options

- **Report a part only when bytes have come.** That would leave the same wait after a paste, in both clients, and after a message that the kill cut in two. Not built.
- **A closed connection has no download.** Chosen, in `afterDownload`. It also drops the allowance for a slow line, since that connection no longer uses the line.
- **Nor does a stall of the laptop's own excuse it.** Chosen too, in `lateAtMillis`. That excuse lets a laptop read the answers that have queued, and a closed connection has none.

Each costs at most one early packet to the standby for each key.

## Each change's gain

`bench failover --fault kill --nodes 3 --laptops real --scale 0.1 --warm-up 8 --seconds 30`, with a new seed for each run. The figures are the worst save above calm, one for each run.
The first three rows alternated.

| Nodes | Laptops | The first kill, ms | The second kill, ms | The recorded case, ms |
| --- | --- | --- | --- | --: |
| 0.4.0's | Before | 604, 600 | 554, 397 | 592 |
| 0.4.0's | No download | 47, 34 | 33, 67 | 2 |
| 0.4.0's | No download and no stall | 45, 38, 74 | 88, 114, 56 | 2 |
| 0.3.0's | Before | 508 | 271 | |
| 0.3.0's | No download and no stall | 38, 45 | 27, 100 | |

**The second change shows no gain in these runs.** Its own recorded case went from 41 ms to 2. In each of its three runs, the second kill's worst key met a collection two seconds later.

**We found nothing that has become worse since 0.3.0.** The quiet machine had run both releases' nodes under the newer laptops, so both had this fault, and three pairs in one direction happen by chance one time in eight.
We did not test the crowd's followers, the offers that wait for news or the beat one by one, and nothing here was run at full size.

The tests are `StandInTest.aRackThatIsKilledSoonAfterItSentAPaste...`, in which 5 of 12 keys were late before, and two cases in `failover-cases.txt`, which both clients replay.

## Where the time goes now

These are keys that were due in the 100 ms after the second kill, on laptops of the killed node, with both changes. Each figure is in ms.
The light run has 420 real laptops and 32 such keys. The heavy run has 2,100 light laptops on three nodes, which is a whole desk's share for a node, and 122 keys. In it the newly restarted node was behind before the kill.

| Phase | Light: half | 90% | Last | Heavy: half | 90% | Last | What the machines did |
| --- | --: | --: | --: | --: | --: | --: | --- |
| Until the generator presses it | 0 | 1 | 17 | 0 | 0 | 3 | In other runs up to 110 ms, while it closed sockets |
| Until it is offered to the standby | 15 | 18 | 50 | 42 | 89 | 119 | Waited for two usual round trips, or for an earlier key's answer |
| Until the standby takes it | 5 | 9 | 15 | 30 | 50 | 65 | Waited for the suspicion, and then for its turn |
| Two votes and two pledges | 10 | 16 | 16 | 42 | 63 | 64 | Waited for two fsyncs in a row, which a beat of 40 ms spaced in the heavy run |
| Until the laptop reads the answer | 2 | 11 | 27 | 8 | 8 | 85 | The generator closed sockets |
| All | 35 | 54 | 60 | 133 | 158 | 253 | |

The least that this design needs is 15 ms until a key is late and about 4 for the save. In the first kill of a heavy run, the worst key was saved after 184 ms, and the worst was seen by all after 259.

| Suspect | What the traces showed |
| --- | --- |
| Noticing | A survivor suspected the node after 17 to 33 ms under the light load, and after 39 to 73 under heavier ones. Sockets usually began to end 40 to 100 ms after the kill, and once after 230. |
| Handshakes | At most 10 dials came in the first second. Then came 300 to 500 a second, while the usual key took 13 to 37 ms. |
| Subscribing | Laptops move during the first second. Apart from the fault above, none of the worst keys that we followed waited mainly for that. |
| Passive homes and followers | Up to about 120 stories began to follow in the 50 ms after the suspicion. The core threads then ran for at most 66% of the time. |
| Compilers | The node that had restarted 8 s earlier kept its compiler 90% busy under the heavy load. Each survivor threw away up to 29 compiled methods. |
| The disk | Once, both survivors' writes stood still for 220 ms, from 240 ms after the kill. They shared a disk with other work, and it did not recur. |

## What stands in the way of 25 ms

1. **A collection stops all saving while a rack is down**, since a save then needs both homes that are left. A node's first two collections took 43 to 102 ms each, and its third 13 to 21.
   The first copies the 27 to 32 MB that are live after its start. The benchmark kills a rack 8 s after a node restarts, and in all five light runs that node collected 2.2 to 2.5 s after the kill, for 35 to 95 ms.
   Collecting once before the node says that it is ready might remove those two pauses. It was not tried.
2. **A kill begins as a pause**, and a loaded node takes 39 to 73 ms to suspect one.
3. **The generator stalls.** One process gets the ends of 2,100 sockets within 150 ms, and pressed keys up to 165 ms late on two cores. Those waits count as the product's.
4. **A restarted node is cold.** With half a desk on three nodes, and two cores that it shared with another node, its core thread was full and its beat 40 ms before the second kill.

## Wrong guesses

- We began with the nodes: a survivor short of CPU, then ZooKeeper's election. In the first two traces, the worst keys were all the generator's stall.
- The first simulator test passed without the fix. We think that a passive standby heard of the paste late, and sent it again, which ends the excuse. It fails once every standby has a reader of its own.
