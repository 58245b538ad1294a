# Laptops leave a slow node, for nodes that have their story

A node whose keys wait three times as long as on the median node lowers its share, and passes its laptops only to nodes that have room and already have their story.
With one of three real nodes slowed, the saved p99 fell from between 122 and 455 ms to between 37 and 105.

## The problem

[Under ten desks](../runs/where-the-time-goes.md), one slow machine had 47 to 99% of the slowest saves. [The first attempt](../unfinished/leaving-a-slow-node.md) to move its laptops made things worse, in three ways.

| What went wrong then | What this design does |
| --- | --- |
| Nodes downloaded big stories under load | A crowd's laptops go only to [the crowd's own nodes](even-crowds.md), and a small story's to its next home, which is their standby already. |
| A node gave up every crowd at the first step | It keeps as many sixteenths of each crowd as it has of its share. |
| The takers had no room | A taker says whether it has room. A small story moves only to a home with under half the lag, at most 150 laptops a second. If half of the nodes have no room, nobody is slow. |

The laptops' protocol is unchanged.

## The signal

The first attempt went by the gap, which a node with no laptops does not have. So a node seemed well as soon as it had been left.
The *lag* is the longest wait of each second, for a timer, in the queue or for the gap, and then the median of five such seconds. It is compared with the other nodes' lags, since hosts differ from hour to hour.

## Three real nodes

Each row is one run of `bench election --case desks --desks 1 --scale 0.2 --characters 20000 --nodes 3 --cores-per-node 1`. One node was slowed from 33 s before the 30 s that were measured.
It shared its core with four busy loops, or was stopped half of the time, for 30 ms on average. The machine had other work, and the generator was 1 to 8 ms late at p99. Times are in ms.

| Fault | Seed | Nodes | Hot, saved p50 | Hot, saved p99 | Hot, seen p99 | Others, saved p99 |
| --- | --: | --- | --: | --: | --: | --: |
| Loops | 3 | Before (b6f392b7) | 32 | 455 | 485 | 298 |
| Loops | 3 | Leaving alone (905530ac) | 33 | 105 | 149 | 105 |
| Stops | 3 | Before | 20 | 200 | 275 | 167 |
| Stops | 3 | Leaving alone | 25 | 80 | 117 | 80 |
| Loops | 4 | Before | 17 | 122 | 208 | 120 |
| Loops | 4 | With later work on the gap and on votes (7f8f2393) | 14 | 48 | **535** | 50 |
| Loops | 4 | Final (9ce44d0d), run later without a partner | 12 | 37 | 53 | 36 |
| Stops | 4 | Before | 18 | 260 | 354 | 136 |
| Stops | 4 | With that later work | 11 | 48 | 69 | 41 |

In the first run with leaving, the 15 s in which the laptops left had a saved p99 of 1.2 to 1.6 s, against 0.6 s at worst without. We did not find why, and the four other runs did not show it.

**Two earlier pairs came out worse with leaving**: 298 ms against 107 on six nodes, and 218 against 124 on three. Their generator had one core, and was 80 to 96 ms late with leaving and 33 to 49 without, so they are void. We then gave it four cores.

## What the first runs taught us

- **Two homes of one triple were both left**, on 30 machines, and the third took 3,700 keys a second. They had been slow while cold, and a share rose only after seconds on end with room, and after a minute if it had relapsed.
  It now rises whenever the node is not slow, a first relapse costs 15 s, and a story moves only to a much quicker home.
- **A drained home of a crowd sent every key by itself.** Its eight followers were too few readers to be batched for. In the simulator 500 keys took 4,945 deliveries, and now take under 1,600.
- **A slow home woke up for story after story.** It read keys that were [sent ahead](keys-ahead-of-the-news.md) over 50 ms late, and refused them. The next key was then held, which wakes a passive home. Keys now go ahead only if neither home lags.
  In one simulated scene, the drained home's deliveries fell from 302 a second to 171, the votes that it was sent from 472 to 210, and its fellows' deliveries by a sixth. That triple's keys now wait for a round trip of news.
- **A drained node still fetched stories as a guest**, for roaming laptops and their standbys, and fell seconds behind. It now refers the laptop to a home, and lets a standby's story wait. Such a laptop has no stand-in until it has found a better standby.
- **The 535 ms above** came as laptops began to return to the node, which was still slow. We take it that a few of the crowd's readers went back, and one late reader is the last to see every key. A crowd's laptops now return only at sixteen sixteenths.
- **All nodes became slow together, and one took a step down**, because it knew of its own lag before it had heard of the others'. A node must be slow for three seconds.
- **We guessed that a very slow node distrusts every taker**, and wrote a second rule for choosing them. Its test passed without it, so we deleted the rule.

## What was not done

- **Standbys stay on the slow node.** Moving them would cost its fellows about 1,900 handshakes just as they take its laptops. And the node would drop its big stories, and have to download them when it is well. We did not time the other way.
- **Guests still subscribe to a drained home**, and it still stores and votes for all of its triple's keys. So leaving spares it less than half of its work.
- **A node that can bear only half of its laptops finds that out again and again.** In `SlowNodeTest` it is slow for about a tenth of the time.
- **A laptop with several stories open ignores the advice**, as does one behind a balancer. Many such laptops can use up the 150 moves a second.
