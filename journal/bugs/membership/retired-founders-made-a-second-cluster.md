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

**Behind a cut.** An empty founder used to give each other member one second. So any three that shared a shard founded it again if they were cut off together, retired or not.
It now waits for every member that it knows of, since any of them may remember it. `norDoThreeOfSixFounders…` gave an old read without that.
The cost is that a first start without the data folders from `init` [needs every founder](a-first-start-waited-without-a-word.md).

**Still open.** If *every* founder has been erased, retired or not, and all start where the cluster cannot reach them, they answer by themselves until it does.

No rule closes that while a node writes only in its data folder, and needs nothing from there. Take a first start with empty data folders, which must come to answer.
Each founder has the same files and gets the same messages in both runs, so it does the same. Only the date differs, and a first start may come at any date.
To close it, a first start with empty folders would have to need an operator's word.

**The test.** `RetiredFoundersTest`.
