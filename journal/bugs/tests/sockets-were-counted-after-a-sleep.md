# A test counted ZooKeeper's sockets after a sleep

**Found by** an independent tester, by reading.

**How it showed.** It was a suspect for one failure whose log was lost.

**Cause.** A slow server has not closed the excess by then, and a slow test outlasts the handshake's timeout.

**Fix.** It waits for the excess to be closed, and is `timed`. A long stall can still fail it.

**Test.** `ZooKeeperSecurityTest`.
