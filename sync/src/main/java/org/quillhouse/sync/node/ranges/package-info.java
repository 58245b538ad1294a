/// Copying quiet stories in bulk, as the bytes that they have on a peer's disk (R12). Start with
/// [org.quillhouse.sync.node.ranges.RangeCopier].
package org.quillhouse.sync.node.ranges;
