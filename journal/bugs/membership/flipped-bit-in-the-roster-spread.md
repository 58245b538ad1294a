# One flipped bit in a roster spread to every node

`roster.json`, `orders.json` and `zookeeper.told` now carry a checksum. A file that fails it counts as
missing, and the other nodes supply what it held.

**How it showed.** A digit of an address changed in one node's `roster.json`. Every node took the wrong
address for good, and ZooKeeper did not form again. A changed time in `orders.json` would likewise have
locked a user out everywhere.

**The cause.** The damaged file still parsed, and merging never takes anything back.

**The fix.** `ChecksummedJson` adds a field with the CRC-32C of the rest. A file with no such field is
still read, so that nobody's revocations are lost with an upgrade. One flipped bit cannot remove it.

**The tests.** `RosterTest` flips a bit in five places of the file. `GossipTest` changes an order.

**The cost.** The format of the three files. Earlier builds cannot read them.
