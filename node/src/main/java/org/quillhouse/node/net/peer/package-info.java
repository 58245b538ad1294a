/// The connections between nodes. Start at [PeerNetwork].
package org.quillhouse.node.net.peer;
