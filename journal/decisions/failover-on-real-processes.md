# Failover on real processes: busy is not overloaded

A laptop keeps a standby even if its node is busy, and a node's caution about false alarms follows how much it has to batch.
A paused rack then cost the full desk's worst key 0.16 s where it had cost 3.5 s, which still misses the target of 25 ms above calm.

## The problem

[Standing in](standing-in.md) had been judged only in the simulator, where a rack's pause cost 27 ms. Its first run on real processes cost **3.5 s**.
Work takes no time in the simulator, so no node there ever says `Busy`. At the full desk on six nodes every node says so all the time, and `Busy` turned
nearly all of the design off:

| While busy | So |
| --- | --- |
| A laptop dialled no standby | Whoever had used hers up in one failure met the next with none: 2.75 s to notice, and then a handshake. |
| A node waited 100 ms longer to suspect a peer | So many more keys piled up that the first failure cost 0.37 s. |
| A typist never insisted | Nothing helped on a lossy link. |

We found it by printing each move's reason and each key's wait. That also showed that **nearly all of `desk`'s "moves with no fault" are redirects**:
typists open another story once a minute, and follow it to its home. One run of 30 s had 722 of those, and no other move.

## The roofline

A healthy node stalls for its collector, so that calm's worst key is 25 to 60 ms. A peer cannot be suspected sooner without being wrong every second. Then a
save takes a vote, a pledge and a witness, which are three fsyncs in a row: 15 to 20 ms at the median, against 7. So about 25 ms above calm is the floor, and
leaves nothing for the burst of work, or for code that has never run.

## The changes

1. **`Busy` with a gap of 1 ms only adds 100 ms to the laptop's timeout.** A longer gap means overload, and still stops dials and insisting.
2. **A node's extra wait is four times its batching delay**, up to 100 ms. That is about 10 ms at the desk, and the old 100 near capacity.
3. **A laptop that a standby cannot serve moves only after 240 ms of unbroken silence**, and the standby's answer to a ping. Before, one false suspicion
   moved every laptop that was opening or uploading. The price is 200 ms more for those few in a real failure.
4. **A standby reminds readers to expect an edit**, with `Suspected`, at most 250 times a second for each node. A reader who then hears nothing pings, and then insists.
5. **Distrust on the laptops' word is renewed while it lasts**, and only the distrusted node's own keys count against it. It used to lapse, and the hot story's keys drowned it.
6. **Nobody waits for a node that has just come back**, or is sent to it, for as long as it was away, up to 5 s.
7. **A stand-in's stream to a crowd is half as frequent**, is encoded once, and starts 200 ms earlier.
8. **The Java laptop follows no redirect through a load balancer**, as the browser never did. That was `train`'s needless connection.

## The figures

`trials/outages-here` on a quiet machine of 32 cores: six nodes of two cores, disks on loop devices, TLS, and 4,200 light laptops for 30 s. The hot story was cut to
40,000 characters, to save time. Each cell is the worst key, saved or seen, in ms, and **not** above calm. Calm's worst was 40 to 80. **Each row is one run.**

| Fault | Code | Node fails | Rack fails | Rack returns | Generator late at p99, ms |
| --- | --- | --: | --: | --: | --: |
| Pause | Before | 382 | 3,466 | 232 | 22 |
| Pause | After | 134 | 160 | 214 | 1.7 |
| Kill | Before | 272 | 1,429 | 1,667 | 33 |
| Kill | After | 486 | 702 | 956 | 3.0 |
| Kill | After, with `-Dquillhouse.nice=10` | 131 | 208 | 771 | 1.8 |
| Stalled disks | Before | 118 | 158 | 102 | 15 |

**The rows for "before" are void as timings.** Two ran side by side, with four cores for each generator, where "after" had the machine to itself. So only
the seconds that went away count as a gain. "After" is a draft, in which a busy node waited twice as long in place of change 2. **The final code was not timed at
this size, and every target is missed.** In the rack's pause, the first second cost 129 ms, and the laptops' moves 3 s later cost the 160.

A kill costs more than a pause because ZooKeeper notices it at once. That is our reading: its host had to batch for 40 ms and the other node for 3, and lowering
ZooKeeper's and the compilers' priority removes most of the difference. That stays off by default, because it could starve them on a shared machine. The systemd unit sets it.

The changes were not timed one by one on real processes. What each is known to gain:

| Change | Evidence | Before | After |
| --- | --- | --: | --: |
| 1 | The rack's pause above, ms. One laptop was then caught without a standby. | 3,466 | 160 |
| 3 | A scripted laptop with an upload: the silence that moves it, ms | 0 | 240 |
| 4 | Simulator: a reader whose own line fails, ms | 2,809 | Under 100 |
| 4 and 5 | Simulator: a rack that loses a tenth of its packets, after the first 2 s, ms | About 400 | 63 to 78 |
| 8 | `train` on three nodes, one run each: new connections for two drops. A key took 32 and 31 bytes. | 4 | 2 |

The simulator's figures for "before" are from [the earlier entry](standing-in.md), on a larger load. The first 2 s of lost packets still cost 94 to 240 ms.
The gains of changes 2, 6 and 7 are unmeasured, and so is what changes 1, 2 and 4 cost `capacity`.

Cuts and lost packets ran only at a tenth of the desk, on four shared cores. A cut cost 142 ms for a node and 495 for a rack, before the changes. Lost packets cost up to 321 ms
after them, where calm's worst was 212. There about 300 laptops did leave the lossy node, as stuck or dead, which none did in the simulator. A power loss gave no figures, since the rack took too long to start.

## What failed

- **Compiling without uncommon traps** (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`), so that a failure would deoptimise nothing. A node's pause cost 333 ms against 382,
  its kill 506 against 272, and calm's worst key doubled.
- **Renewing distrust by any hedge that was news.** On starved cores that fed itself, and nodes streamed 8,000 extra batches a second for ten seconds. Now only a key
  that had its full time counts, and none does while this node is near its limit.
- **Probing at once on a hedge**, which we thought would save 8 ms. The simulator's pause cost 41 to 43 ms with it and without, since on a busy desk another key has
  started the probe already. We removed it.
- We expected full processors to move hundreds of laptops in `capacity`. With 2,500 on four cores and waits of 5 s, the old code made 383 moves, all redirects after opening.

## Options that were only reasoned about

| Option | Why not |
| --- | --- |
| The node reads `TCP_INFO`, and tells the standby which readers it cannot reach | A system call for each delivery, on Linux only, and blind behind a balancer. |
| Laptops leave a node that loses packets | To a laptop that looks like a node that stalls, which must cause no move. With two streams nobody waits for it. |
| Stop waiting for a third vote that is always late | It would cut the median under a stalled disk, 38 ms, but not the worst key, since each new try waits in full. |

## A try at breaking it

Nothing was lost, and no answer was wrong.

- Twenty TypeScript laptops and a Java one typed, deleted and pasted on three real nodes for 45 s, under 164 overlapping faults: pauses of 15 ms to 2.6 s, and single
  connections held up one way for up to 3.5 s. Standbys sent about 5,000 acknowledgements and batches. All 2,658 keys were there exactly once, and each of 806 HTTP reads had
  what a laptop had just seen or had acknowledged. The longest wait was 2.3 s.
- With three sites 30, 60 and 80 ms apart, none of 3,562 keys was redirected, where 56% had been. A save took 85 ms at the median.
- `bench failover` checked every copy after kills, pauses, cuts, lost packets and stalled disks.

## What is left

- Time the final code against the release, with `capacity`, behind the balancer, and under ten desks.
- When a node returns, each fellow subscribes to all its stories in one turn. We think that is why the fellows then stall and suspect each other.
- A killed node's laptops move in the very second in which ZooKeeper elects. Moving later would part the two peaks.
- A standby that is a passive home must hear of the story's access list before it reads its first hedge, which is one more round trip.
