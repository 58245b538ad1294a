/// A node's peers and shards: placement, moves and anti-entropy. Start at [Shard].
package org.quillhouse.sync.node.cluster;
