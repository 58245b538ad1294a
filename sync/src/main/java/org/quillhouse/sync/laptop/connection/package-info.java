/// A laptop's connection to a node, and the choice of another when it fails. Start at [Failover].
package org.quillhouse.sync.laptop.connection;
