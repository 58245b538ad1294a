# A standby stands in, and a laptop leaves only a dead node

A standby is sent nothing until its node suspects the laptop's own, and then saves and streams beside that one.
So hiding a delay no longer needs a move, and a laptop moves only when its node has been silent for over a second.

**[Real processes](failover-on-real-processes.md) then showed what the simulator had hidden.** That entry has the later changes, and the try at breaking this design.

## The problem

[Comparing two nodes](failover.md) had one tool, the move, and three complaints against it that pulled apart.

- It cost much in calm. Counts to standbys were 2.7 packets and 50 µs for each key. An idle laptop got 4.2 heartbeats a second,
  so 10,000 took 1.9 cores.
- It was too eager. A node that was 40 ms behind was left, so a busy desk made 8,000 moves with no fault.
- It was too slow. A typist on a paused node waited for three timers of 40 ms in a row, and then for a read quorum.

Shorter timers would cure the third and worsen the second. Fewer counts would cure the first and worsen the third.

## The roofline

In calm a standby needs no packet at all. In a failure a key needs the time to notice, and one save by pledges, which is two
fsyncs. Noticing cannot be quicker than the stalls of a healthy node, or it is wrong all the time. So either a wrong guess is
cheap, or the delay is long.

## The design

**The nodes watch each other, so that 4,000 laptops need not.** Two nodes of a triple exchange a packet every few milliseconds
anyway. Silence there shows a failure sooner, and for nothing. A crowd's standbys are therefore on their node's own triple.

**A wrong guess costs only the keys that it concerns.** On a suspicion the standby's node sends the last 100 ms of saved edits, and
then each new one. It needs no version from the laptop, which drops a batch that does not fit. Stories in which nobody types are not touched.

**A hedge lies unread.** A laptop cannot know the tail of its node's delays from five samples, so it hedges early, after 15 ms. The
standby knows that tail, and reads the hedge only if it suspects the node. Otherwise one hedge in thirty keys would keep most passive homes awake.

**The laptops' word counts too.** A node can answer its peers and still fail its laptops. A typist then insists after 55 ms. If her key
is news to the standby, that stands in for the rest of her story, and after three such users for the whole node.

**Nobody is sent farther.** A node recommends only nodes whose shortest round trip is under 5 ms. With three sites no laptop now leaves its own.

## What a failure costs

These figures are from the simulator, where work takes no time and an fsync takes 2 ms. So they show timers and round trips, **and not
the shortage of CPU that a real failure brings**. A rack of nine nodes fails, under 259 laptops of which 200 share a story and 76 type.
Each cell is the worst key of three seeds that we had not tuned on, in ms. Calm is 9 to be saved and 16 to be seen. "Before" is fff25e02, and
"after" also has other work of the same hour.

| Fault | Before: saved | Seen | Most moves | After: saved | Seen | Most moves |
| --- | --: | --: | --: | --: | --: | --: |
| Kill | 22 | 32 | 86 | 26 | 37 | 86 |
| Pause | 137 | 138 | 86 | 31 | 43 | 86 |
| Power loss | 138 | 274 | 86 | 33 | 47 | 86 |
| Cut from its peers | 138 | 138 | 86 | 31 | 38 | 86 |
| Stalled disks | 34 | 49 | 0 | 32 | 47 | 0 |
| Stalls of 150 ms, twice a second | 110 | 112 | 102 | 78 | 78 | 0 |
| Cut from its laptops only | 128 | 129 | 86 | 64 | **2,809** | 86 |
| One packet in ten is 200 ms late | 133 | 156 | 86 | 85 | **429** | 17 |

**The last two rows are worse for readers, and miss the target of 50 ms above calm.** Only a packet for each key can tell a reader that
her own line has failed, and that is the cost which we removed. A pause misses its 25 ms by 2.

### Each part alone

Six nodes have 30 small stories, and one part is taken out at a time. Calm is 9 ms.

| Part | Fault | Worst seen without it, ms | With it |
| --- | --- | --: | --: |
| All of it | Pause | 136 | 48 |
| Probing a quiet peer | Pause | 74 | 48 |
| Not waiting for a suspect's third vote | Pause | 51 | 48 |
| The laptops' word | Cut from its laptops only | 2,716 | 238 |
| The same | Lost packets | 381 | 206 |
| Spreading a dead node's moves over a second | Kill | 17 | 24 |

The last part is there for the CPU of 1,400 opens at once, which the simulator cannot show. **Its gain is unmeasured.**
With so few keys a pause costs 39 ms, since the probe starts only 8 ms after the first hedge.

## What calm costs

An idle laptop is sent 0.6 messages a second, where it was sent 4.2. The small stories above took 9% fewer messages in all. With
the big story the total was 3% higher. There the old counts were already withheld, and with few keys each one costs a probe.

One pair of real runs of `capacity --only 1500` took 451 µs a key before and 432 after, with 87 moves and 1. **Both are void**: the
machine's load was over 100, and the generator was half a second late. Their saved p99 was 1.7 s before and 2.9 s after. That may be
noise. In case it was not, a busy node now waits 100 ms longer before it suspects anybody.

One run of `train`, on the same loaded machine, took 31 bytes a key, against 37 to 39 in [earlier runs](failover.md#train). It made three
connections for two drops, which **misses** the target of two. We did not find why. `bench failover` ran its pauses with 252 light laptops
and every answer right, but printed no figures, since a killed rack then took too long to start.

## What went wrong

- The first version trusted only the nodes. A lossy node then cost a second, because its slow acknowledgements became the laptop's usual
  round trip. Waits that needed a stand-in no longer count.
- The detector's timeout could grow to 400 ms, so a node that stalled often was never stood in for. At 40 ms, stalls cost 78 ms and not 159.
- A kill cost 50 ms, and we blamed the witnesses. A timer that was set for a time in the past looked like a stall of the laptop, which then excused the node.
- A watch acknowledged the old steps that a hedge vouched for, before the hedge was saved. The laptop took that for an answer, and hedged again.
- A watch that had once held an offer refused all later ones, since they skip what the other node has acknowledged.
- Merged with access lists, a watch took offers before it was admitted, which stopped the node. The simulator and `bench failover` both showed it.

## What is left

- Run `failover`, `desk`, `train`, `saturation` and the idle laptops on a quiet machine. Compare `quillhouse_suspicions_total` and
  `quillhouse_standby_offers_total` with the keys at full capacity, where both should be near zero.
- Probe at once on a hedge, which should save 8 ms.
- A laptop whose node says `Busy` dials no standby. Now that standbys are free, it should.
- A reader could ask its standby for the last second's edits when a heartbeat is late, and a node could tell its fellows whom it suspects.
- A laptop that has failed over to a far site does not come back by itself.

## Options that were only reasoned about

| Option | Why not |
| --- | --- |
| Offer every key on both connections | Each passive home would follow the others all the time, which undoes [passive homes](passive-homes.md). It does nothing for readers. |
| Stream on both connections | Writes to laptops are 61% of a bare relay's CPU, and this doubles them. |
| Keep the move, and skip its read quorum | Every false alarm is still a move, and in the hot story a version of 3 KB for each reader. |
| A reader asks its standby when its stream stops | A quiet story has no stream. In the hot story each stall would bring 1,350 requests. |
