# Lasting work is a chore

One class, `Chores`, runs a node's lasting work off its core. It repeats a step whatever that throws, and `status`, a metric and an alert show the failure for as long as it stands.

## The problem

A reviewer found six threads that an unexpected exception would end for good, while the node looked healthy. The feed's repair was the worst: the feed would answer 503, kills included, until a restart. These came from reading, and no input is known that ends one.

| Suspect | Verdict |
| --- | --- |
| The feed's repair, the check of a returned disk, the audit, the watch on `cluster.key`, the check of a trusted copy, and the wait for lost orders could die | True by reading. Each is now a chore, and so are the purge and the ending of purchases. |
| The list for `confirm` forgot a story, or its whole walk, if reading failed | True by reading. Both are now marked as done only afterwards. No test stages it. |
| A failed write of the orders was never repeated | True, and staged by `GossipMapTest.anOrderThatTheDiskRefused…` |
| A failed write of `trusted-copy.json` was only logged | True by reading. The command now gets 503. No test stages it. |
| A purge waited for ever for an index that cannot be opened | True by reading. It now names the trouble. No test stages it. |
| Every order, even an empty one, rechecked every socket's token on the core | True. Only a revocation or a change of keys does now. We have not timed it. |
| The feed waits up to 10 s for a returned disk before its repair | True, and deliberate. Kills get 503 meanwhile, which is still an open bug. |
| A slip in the decoder of pages would stop the node | Left. Nobody knows an input that does it, and calling our own bug a malformed page would hide it from the simulator. |

## What we did not do

A default handler that stops the node on any uncaught exception would also catch the threads of Helix and ZooKeeper, which die and are replaced in ordinary faults. `ModulesTest.lastingWorkOfANodeIsAChore` forbids other named threads in place of that. It cannot see a loop inside `Thread.startVirtualThread`.
