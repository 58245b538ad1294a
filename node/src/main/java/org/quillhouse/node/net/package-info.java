/// Threads and sockets: the core's loop with the connections between nodes, and the lanes that
/// carry laptops and HTTP.
package org.quillhouse.node.net;
