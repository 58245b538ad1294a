# A standby stands in, and a laptop leaves only a dead node

A standby is sent nothing until its node suspects the laptop's own, and then saves and streams beside that one.
So hiding a delay no longer needs a move, and a laptop moves only when its node has been silent for over a second.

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

## Options that were only reasoned about

| Option | Why not |
| --- | --- |
| Offer every key on both connections | Each passive home would follow the others all the time, which undoes [passive homes](passive-homes.md). It does nothing for readers. |
| Stream on both connections | Writes to laptops are 61% of a bare relay's CPU, and this doubles them. |
| Keep the move, and skip its read quorum | Every false alarm is still a move, and in the hot story a version of 3 KB for each reader. |
| A reader asks its standby when its stream stops | A quiet story has no stream. In the hot story each stall would bring 1,350 requests. |
