# Retired founders made a second cluster

The cluster now goes on greeting founders that could found it again, and those stop when they hear that they are retired.

**Found by** an independent tester, on real nodes.

**How it showed.** All three founders were replaced and retired. Their data was erased, and they started again. They answered 404 for a saved story, and called edits saved that the real cluster never got.

**The cause.** A founder's configuration names only founders, and nobody dials a retired node. So no peer remembered them, and all three were `FRESH`.

| Option | Verdict |
| --- | --- |
| A retired node leaves a mark beside `node.json` | A node writes only in its data folder, and may be dead when it is retired. |
| No founder is ever `FRESH` | A node needs nothing in its data folder in order to start, also the first time. |
| **The cluster greets their addresses** | Built. It begins only when all three homes of a first placement have left. |

An empty founder waits 2 s for that greeting. A node that meets a peer which is not on its roster fetches that peer's roster.

**The cost.** After such a change of hardware, each node dials its rack's old addresses twice a second, for good.

**Still open.** Three such founders that the cluster cannot reach in their first 2 s still answer by themselves until it does. To them it is exactly a first start.

**The test.** `RetiredFoundersTest`.
