/// A node's data folder, and the RocksDB store in it.
package org.quillhouse.node.disk;
