/// The connections between nodes. Start at [PeerNetwork].
///
/// Both ends prove that they know the cluster's secret ([PeerHandshake]). Besides the core's
/// messages, the connections carry the [GossipMap]. Tests: `PeerNetworkTest`, `TlsTest` and
/// `RevocationTest`.
package org.quillhouse.node.net.peer;
