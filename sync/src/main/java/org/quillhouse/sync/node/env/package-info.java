/// What a node is handed from outside: real in a server, and simulated in the simulator. Start at
/// [NodePorts].
package org.quillhouse.sync.node.env;
