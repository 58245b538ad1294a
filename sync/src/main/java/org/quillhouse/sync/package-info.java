/// The replication protocol, as single-threaded state machines: `sync.node` and `sync.laptop`.
///
/// This package has what both use. [Clock], [Network], [Connection] and [Receiver] are handed to a
/// state machine, so that the simulator can run the code that ships. [Shards] and [Placement] say
/// which three nodes store a story (R13): start there.
///
/// Tests: `PlacementTest`, and `quillhouse simulate` for the protocol as a whole.
package org.quillhouse.sync;
