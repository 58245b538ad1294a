/// The connections that a node has accepted, from laptops and from other nodes. Start at
/// [InboundSession].
package org.quillhouse.sync.node.session;
