/// A story's subscriptions to its homes. They carry edits, probes and requests for pledges there,
/// and bring back votes, reports and saved edits. Start at [Upstreams].
///
/// Tested in the simulator by `RelayTest`, `StaleReportsTest` and `ReadDuringMoveTest`.
package org.quillhouse.sync.node.following;
