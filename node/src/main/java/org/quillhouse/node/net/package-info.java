/// The core's event loop, and what both of a node's ports share: TLS, batched writes and fair
/// queueing. `client` has the public port, and `peer` the connections between nodes.
///
/// Start at [CoreLoop]. Tests: `CoreLoopTest` and `PublicPortTest`.
package org.quillhouse.node.net;
