# A key goes ahead of the news

While an offer waits for news of revocations, its home sends the key to the other two homes, which see for themselves whether they have any news for it.
A save on a home then takes one round trip between nodes and not two, for two more kinds of message and 4% more garbage.

## The problem

[Every offer waits](news-after-the-request.md) for another rack's answer, and only then is it forwarded. On one machine that is two short turns. On thirty machines under ten desks
a round trip took 10 ms at the median, and between sites it is most of a save. The node's own histogram of saves did not show it, since it began after the news.

## The options

| Option | Verdict |
| --- | --- |
| Take the key at once, and keep it from the log until the news comes | Reasoned only. A relay, a report or a snapshot would each pass it on, and a home would have to take back what others may have voted for. |
| Have the receiver compare digests of the two nodes' orders | Reasoned only. The core knows nothing of orders, and equal digests show no suspension. |
| Have the receiver remember what it had told at each ticket | It needs a question to both homes in each turn, so a packet more. |
| **Cite the receiver's own clock** | Chosen. The receiver keeps one number: when it last learned or sent an order. |

The sender cites the last reading of the receiver's machine clock that came on this connection, and the most that can have passed since by its own clock.
Gossip comes ahead of any later reading, so the sender has every order from before that one. If the receiver has had none since, and its clock has gained no more than 50 ms,
its answer to the question would have brought nothing. That is the old rule, judged half a round trip sooner at the other end.

The sender's own part is unchanged: it takes, logs and votes for the key only after an answer. So nothing is ever taken back. It judges each key twice, and decodes it once.

Only plain typing goes ahead, by an author that the story has, and only from a home. One of a guest's homes is in its own rack, and could not judge.
The model has no tokens or orders. To it this is a laptop that offers its key to the other homes first.

## What it gains

The simulator, with a disk of 2 ms and a laptop 1 ms away. Each figure is the median of 60 saves.

| Delay between nodes, each way, ms | Before, ms | After, ms |
| --: | --: | --: |
| 0.1 | 7 | 6 |
| 2 | 15 | 10 |
| 5 | 27 | 16 |
| 20 | 87 | 46 |

**On real processes we have shown no gain.** `capacity --only 1200` ran twice on each build in turn, for 12 s, on four cores of a busy machine.
All four runs are void, with the generator 15 to 41 ms late, and tests shared those cores during the first pair.

| | Before (81d89e10) | After (80c27a73) |
| --- | --- | --- |
| Saved, median, ms | 6.8, 12.0 | 6.9, 5.3 |
| Saved p99, ms | 39, 63 | 113, 40 |
| CPU for each key, µs | 538, 578 | 568, 547 |

It has not run on a quiet machine or on separate ones.

## What it costs

`bench key` ran both builds at the same time on a busy machine, once. Its times differ by a tenth between runs of one build, so they show nothing either way.

| For each key | Before | After |
| --- | --: | --: |
| 3,000 typists: CPU, µs | 41.8 | 38.5 |
| Garbage, kB | 4.03 | 4.21 |
| Bytes between nodes | 221 | 240 |
| 60 typists: CPU, µs | 9.5 | 10.6 |

A key that reaches a home over 50 ms later than usual looks like one from a machine that has slept. It is turned down and forwarded again, so a long pause of a home costs its keys one more round trip,
unless the other two have pledged by then.

## Wrong guesses

- **That it was enough to note when an order is applied.** A node applies an order, writes it, and only then gossips. A reading from between those two would have vouched for a sender that had not heard. Both moments now count.
- [An earlier entry](a-key-as-one-batch.md#what-lost) thought that homes would have to judge each other's edits. They judge only whether the sender is up to date, and what they turn down comes again.
