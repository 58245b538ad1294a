# A disk that was given up brought back a kill that customers never got

A node whose disk has missed a rebuild now has the wire repaired again, once the other homes have what it brought.
Cursors then go back as far as they did for the rebuild that it missed.

**How it showed.** A tester of [the repair](a-recovery-undid-a-kill.md) killed an item while one home was down, took away the
other two disks, and ran the command. The kill was gone, as the guide warns. After 135 more sign-offs, one node was started on its
old disk. Every node then listed the kill in its story, but a customer that went on with its cursor never got it. By reading, a former
home that was given up with `--without` did the same.

**Cause.** The kill's entry returns to a volume that cursors have left. A writer would have filed it again, but a disk does not,
and the repair ran only once.

**Fix.** In `Rebuilds` and `ReturnedDisk`:

1. A rebuild is announced in two steps. A disk with stories that hears of both at once was away. A former home
   may hear of both and still be given up, so `--without` names it.
2. The node records that absence and a rebuild of its own, in the same write as the news. That closes the wire, and outlasts a restart.
3. It waits until another home has each of the wire's stories just as it does, and until it has handed over the shards that it has left.
   Its own reads would not show that, since they include its own disk.
4. It begins one more rebuild, whose repair finds everything. A cursor from before that goes back for the missed rebuilds too.

The third step can last as long as a home is down. So after 10 s the wire is repaired with what has come back so far, and opens.

**Not taken.** The node could compare its disk with the cluster, and do nothing if it has nothing new. But anti-entropy may have
copied it by then, and nothing shows that an entry came late.

**Test.** `AfterRecoverTest.aKillThatComesBackWithAGivenUpDiskReachesCustomers`.

**Cost.** Any node that was down or cut off during a rebuild stops the wire for another repair when it returns with its stories,
though it may bring nothing. Guests load their stories again. Customers get every item since that rebuild again, before any
newer one, however long ago it was. `orders.json` has two more kinds of key. While a node is down, beginning a rebuild takes 7 s, not 6.

**Limits.** A disk is not noticed if an earlier build gave it up. Nor is one that is destroyed within milliseconds of
its return, after another home has copied from it and before its node has written the absence down.

## A store that was put back alone

**How it showed.** A tester of this fix gave up only the `store` in two data folders, as the guide says for read errors, and later put one
back. The kill returned to its story and not to customers, as before.

**Cause.** `orders.json` is beside the store. It had stayed, and heard of the rebuild.

**Fix.** The store keeps the number of the last rebuild too (`StoreRebuildNumber`), and a start compares the two.

**Test.** `AfterRecoverTest.soDoesOneThatComesBackWithOnlyTheStore`.

**Cost.** One more key in the store, which earlier builds ignore.
