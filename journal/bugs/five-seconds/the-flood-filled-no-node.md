# The fault run's flood filled no node

The round was out of date, and the nodes were right. It now spreads the same 86 MB over 2,880 stories, and again draws its refusal.

**Found by** a developer, in [a small fault run](../../runs/restarts-in-0.3.0.md#attack-long-merge-and-flood-at-43e4d4a9).

**How it showed.** `flood` waited 120 s for a node to say that it was full, and gave up. So overload went unchecked.

**The cause.** Since [sealed pages](../../decisions/sealed-pages.md), a node takes two pages from a new subscription, and keeps the rest waiting, packed, until those are saved.
The round's 320 stories therefore left 10 MB unsaved and 1.2 MB waiting. A node is full at 64 MB.

| What we tried, each on top of the last unless it says so | Unsaved, MB | Waiting, MB |
| --- | --: | --: |
| The round as it was | 10.7 | 1.2 |
| A second home keeps running. Our first guess was that the access lease (R20) held the pages. | 9.9 | 1.2 |
| Pastes that hardly compress | 32.6 | 30.4 |
| **Instead of those, 2,880 stories with two pastes each** | 85.3 | 0.2 |

The second home stays, since the lease ends 1.9 s after the last news from two homes, and filling took 14 s. The two save nothing, because their witnesses are paused.
A story with under 16 KB unsaved is let through, so both pastes go in. By our reading, the refusals come when the waiting laptops offer them again.

**The result**, in one run of six nodes and 200 laptops on four cores: the feeds were refused 870 times, the node was killed, and nothing was lost or doubled.
Saving took 12.7 s, so the round still fails there, for [a known reason](a-flood-takes-over-five-seconds.md).

**The test** is the round: `./quillhouse faults --nodes 6 --laptops 200 --hot-characters 20000 --faults flood --seed 7`.
