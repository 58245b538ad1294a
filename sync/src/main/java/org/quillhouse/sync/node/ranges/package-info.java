/// Copying stories as the bytes that they have on a peer's disk, without loading them (R12). Start
/// with [org.quillhouse.sync.node.ranges.RangeCopier].
package org.quillhouse.sync.node.ranges;
