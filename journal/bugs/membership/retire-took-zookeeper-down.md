# `cluster retire` took ZooKeeper down

A host of ZooKeeper is now retired only while both others serve, or if it is dead already.

**Found by** an independent tester, on real nodes.

**How it showed.** One host was dead and replaced. Retiring a second was accepted, ended the quorum, and then waited for ZooKeeper for ever.

**The cause.** The command counted nodes and not members. The retiring node stops its member at once, and the heir's begins empty.

**The fix.** The command refuses if another host does not answer, and names it. It waits if that host runs and has yet to serve, so several nodes may still be retired at once.

**The test.** `TwoRetirementsTest.aHostOfZooKeeperIsNotRetiredWhileAnotherIsDead`.
