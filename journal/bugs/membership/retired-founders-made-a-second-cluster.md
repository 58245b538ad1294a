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

**Every founder.** If all founders were erased and started where the cluster could not reach them, they still answered by themselves.
Each has the same files and gets the same messages as at a first start, and only the date differs. So [the date now decides](../../decisions/a-week-to-found.md).

**The test.** `RetiredFoundersTest`.
