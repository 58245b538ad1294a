/// Those who have one story open on this node: catching them up, streaming saved edits to them,
/// acknowledging their own (R8), and passing on their presence. Start at [Subscriber].
///
/// Tested in the simulator by `SimulationTest`, `WithheldCountsTest` and `QueuedReadsTest`.
package org.quillhouse.sync.node.serving;
