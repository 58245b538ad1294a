# The independent check, brought up to 0.4.0

An independent tester, who wrote none of the product, added takes, imports, purges and the ring of keys to [trials/promises](../../trials/promises/README.md). **They held in small runs. The whole check has not been run on this build.**
`confirm` and the tags [were there already](rules-tried-in-0.4.0.md#the-independent-check).

## What changed

| Change | Effect |
| --- | --- |
| Editors send takes throughout, and race for each (N85, N86) | New. The old judge would have failed every excerpt for its new field `take`. It now demands that field exactly where the manual does. |
| A 422 is excused if another take had the number that it asked for | It excuses only a request with `after`, which the check never sent before. |
| Users race to import, and the winner is exported and imported again (N87, N88) | New |
| The round `erasure` (26, N89 to N92) | New. It takes three minutes, on a cluster of its own. |
| A customer that has missed the end of the feed polls for two more minutes | The miss still breaks promise 19. The record then shows whether the items were late or lost. |
| The spoiling "an old buyer misses an earlier hold" | It had reported a miss on a record with no such case. |

PROMISES.md lists two more limits, which close losses. **The manual has widened a third, which closes none**: a reboot needs an operator in a refill's first four seconds, and N4 allows one. N4 is unchanged, and no round times that.

## The runs

All were on six cores that two other people also used, on a full machine.

| Seed | Build | Rounds | Result |
| --- | --- | --- | --- |
| 6101 | f7bf5972 | `rebuild`, with the earlier check | Held |
| 6102 | f7bf5972 | `erasure` | Stopped. The new round wrongly wanted `/edits` from a node that is no home. |
| 6102 | 25f613f2 | `erasure` | Stopped as too slow. With a node down, an admin's `/edits` and `/audit` each take 2 s, and it asked one at a time. |
| 6102 | 25f613f2 | `erasure`, asking eight at a time | Held |
| 6103 | 25f613f2 | `warm-up`, `kill`, `rack-loss` and the restore, with `NODES=3 LAPTOPS=12 RATE=0.3 PAUSES=3` | **7 was broken**: copies matched after 6.6 and 10.0 s, with the cores 100% busy. All else held, N85 to N88 in 191 cases. |
| 6104 | 102c1cc9 | `erasure`, on the new store of archivings | Held |
| 6105 | 102c1cc9 | `courtroom`, `browser-review` and `sign-ins`, as small as 6103, with `PAUSES=10` | Held |

`--doctor` caught all 23 new spoilings, and 165 older ones. These three records had no case for the other 55.

## Why promise 19 failed at seed 5503

**The product was slow, and lost nothing.** When a lost disk returns, the feed answers 503 until it has been repaired, kills included. The manual says so, and gives no time.
The check waits until the shards are whole, and then about ten seconds more, so it demands more than the manual does. We left that as it is, since a wire that is closed for longer should be seen.

| Seed | Cores | Seconds for which a customer's polls failed, after each of two returns |
| --- | --: | --- |
| 5503 | 3 | 28, after one of them |
| 6101 | 6 | 7.7 and 6.2 |

At seed 6101 the repair's own reading and checking took 0.3 and 2.6 s. The other 7.3 and 3.4 s passed between the node's notice of its old disk and the repair's first read.
We did not find out what it waits for. So a kill can wait seconds here, where the target is one.
