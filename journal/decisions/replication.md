# Replication: who decides that an edit is saved, and what a node keeps

A node keeps a history of saved edits with a small layer of unsaved ones on top, and never builds
the text. Homes count votes, and a guest follows all three homes just as a laptop follows a node, so
that no failure has to be detected before work goes on.

When this was decided, two votes saved an edit. [Three votes or two pledges](forged-ids.md) have
since replaced that rule. None of the options here was measured against another.

## The problem

A keystroke must be on two disks before it is acknowledged, and the worst wait when a machine fails
matters as much as the usual wait. [Earlier trials](engine.md) (six nodes, three racks, 10,000
edits/s) had settled the family of design:

| | Save p50 / p99, ms | Worst on kill / pause, ms |
| --- | --- | --- |
| Kafka 4.4 | 15 / 35 | 3,400 / 2,300 |
| Ratis 3.3 | 7 / 13 | 540 / 750 |
| Cassandra 5.0 | 7 / 17 | 65 / 151 |
| Leaderless, on Netty and RocksDB | 1.3 / 2.9 | 27 / 29 |

Edits commute, so a leader would buy an order that we do not need, at the price of an election. But
that trial resent from memory, and had no digests, guests or moves. What was left to decide was the
shape of the real thing. The options below were weighed on paper, not built, unless they have
numbers.

## What a node keeps

| Option | For | Against |
| --- | --- | --- |
| A full replica, with a mark for how far it is saved | The obvious one | The tree costs memory and time on every node and is never read. Every stream must filter out unsaved edits. Taking back a disputed edit means rebuilding the story. |
| Opaque bytes | Cheapest | It cannot tell whether an edit is valid or what it waits for, so one bad laptop could poison a story for everybody. |
| **A history of saved edits, and a small unsaved layer on top** | Validity needs only counts and which steps are characters. Streams read the history and need no filter. Only the top layer is ever taken back. | An HTTP read must build the text, which it does off the node's thread. |

The third also closed a hole for free. An edit moves into the history only after all that it refers
to, so the saved set is always complete; see [holes-in-the-rules.md](holes-in-the-rules.md).

## Who counts the votes

The first sketch had every node count, guests too, since that saves a guest one hop between racks: a
few tenths of a millisecond, out of 20. But a guest that only watches never sees the unsaved edit,
so it would need both the votes and a stream; and with 27 guests on a hot story each vote would go
out 29 times instead of twice. So at first only homes counted, and a guest still counts [only for
its own laptops' edits](fan-out.md#a-guest-counts-its-own-votes). It learns the rest from the homes'
streams, and is to them exactly what a laptop is to it.

A home's own vote is just one of the three. So a home with a slow disk acknowledges its laptops at
the speed of the other two.

## How many homes a guest follows

One would be enough, and a third of the traffic. But then a guest must notice that its home has
paused, and noticing is what makes the worst wait. It follows all three, and drops the repeats by
comparing two integers. Only a long backlog comes from one home, with the other two subscriptions
paused until it is done or stalls.

## Who sends an edit to whom

If each home forwarded what it received, each would get every edit three times. Instead the node
that the laptop reached sends it to all three, and anyone who finds it still unsaved a moment later
relays it. When that node dies halfway, the laptop offers the edit again elsewhere. It may reach a
home that has it already, and a plain duplicate would stop there and wait for that relay; so a
laptop's duplicate is passed on as if it were new.

## The log does not say what is saved

Writing that down would be a second record for each keystroke. After a crash what was logged since
the last snapshot comes back unsaved, unless another user built on it, and the homes vote again. No
read can see the step back, because [the read quorum](read-quorum.md) (R10) waits for all that two
homes have on *disk*, not for what they remember as saved.
