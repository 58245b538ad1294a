# A new node at a retired node's address could not be reached

`Greet` now names the node that the caller means to reach, and any other node rejects it.

**How it showed.** A node with a new disk, which had not reached ZooKeeper, still knew a retired node.
It dialled that address under both names, and lost its connection to the new node 25 times in 10 s.

**The cause.** Nothing on the connection named the listener. So both dials succeeded, and the listener
closed each when the other came. The caller also took the new node's answers for the retired one's.

**The fix.** The listener checks the name before it closes anything. The check is in the protocol and
not in `PeerHandshake`, so the simulator runs it. The caller logs a rejection once.

**The test.** `ReusedAddressTest`.

**The cost.** One more field in `Greet`, so this build cannot talk to earlier ones.
