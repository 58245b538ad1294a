/// Edits as bytes, on the network and on disk, as `docs/integrate/encoding.md` specifies them.
///
/// Start at [Batch]. Decoders trust nothing: bad input gets a [MalformedException], and no input
/// may decode to more than the caller's limit.
///
/// Tests: `BatchTest`, `DecoderFuzzTest`, and `GoldenTest`, whose files pin the format.
package org.quillhouse.text.codec;
