/// The messages of the protocol and their bytes, as `docs/integrate/protocol.md` specifies them.
///
/// Start at [Request], which the side that dialled sends, and [Reply], which the other side sends.
/// Each message belongs to a [Family], which has its own records, codecs and range of tags.
/// [Protocol] has the limits.
///
/// Tests: `GoldenMessagesTest`, which pins the bytes between a laptop and a node.
package org.quillhouse.sync.protocol;
