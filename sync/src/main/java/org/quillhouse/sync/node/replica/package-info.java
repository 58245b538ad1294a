/// A node's replica of one story: its saved and unsaved edits (R3, R6), its log and snapshot on
/// disk (R4), and the memory and space that it may take (R17). Start at [StoryReplica].
///
/// Tested by `WriteQuorumTest`, `HeapReservationTest` and `UserShareLimitsTest`. The simulator
/// checks each replica's invariants.
package org.quillhouse.sync.node.replica;
