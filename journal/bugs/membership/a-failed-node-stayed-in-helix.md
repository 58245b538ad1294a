# A node whose disk failed could stop without leaving Helix

`BadDisksTest.aNodeWhoseDiskFails…` failed once on a loaded machine, and an independent tester listed it as failing by chance.
The test was right. Helix counted the node as alive for up to 10 s more, and its replacement began that much later.

## The cause

The node asked each other member of ZooKeeper once, and gave up after 3 s. But its own member fails with its disk, so ZooKeeper
may first need an election. By reading, it also did not try at all if its own session had just broken.

## The fix

A node that has ever joined goes on asking for as long as a session lasts. With ZooKeeper down it now exits after up to 10 s, where it
took at most 3. It has stopped voting before that.

## The test

`BadDisksTest.soItHasIfZooKeeperIsHeldUpForSomeSeconds` pauses a second member for 3.5 s. It failed before the fix.
