/// The messages of the protocol and their bytes, as `docs/protocol.md` specifies them.
///
/// Start at [Request], which the side that dialled sends, and [Reply], which the other side sends.
/// Laptops and nodes subscribe to a story with the same messages, and nodes add votes (R5), reports
/// (R10) and digests (R12). [Protocol] has the limits.
///
/// Tests: `GoldenMessagesTest`, which pins the bytes between a laptop and a node.
package org.quillhouse.sync.protocol;
