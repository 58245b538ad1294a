# A taken ZooKeeper port leaked files and threads

A node now binds ZooKeeper's three ports itself, and lets them go, before it starts its member.

**How it showed.** While another program had the client port, the node tried again every few seconds,
and lost 30 to 70 files a minute. With TLS it lost 13 to 34 threads too.

**The cause.** ZooKeeper opens selectors and starts threads before it binds, and frees none of them if
that fails.

**The fix.** The trial of the ports. The warning names the port, and `status` fails. With TLS, a node
whose port was taken went from 138 files to 136 in a minute, and from 57 threads to 56.

**The test.** `ZooKeeperMemberTest`. It does not count files, since a garbage collection frees some.

**The cost.** A member does not start while the port for followers is taken, though it could follow.
