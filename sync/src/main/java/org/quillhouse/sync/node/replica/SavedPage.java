package org.quillhouse.sync.node.replica;

import java.util.List;
import org.quillhouse.sync.protocol.Vote;
import org.quillhouse.text.edit.Edit;

/// The bytes of a [CheckedBatch] whose steps have just entered the saved history.
///
/// @param edits those that were new. A guest makes each only if it is asked for.
/// @param weight what the history grew by, which is far less than the edits weigh if it joined them
/// @param end how far it takes its author
public record SavedPage(byte[] batch, List<Edit> edits, int weight, Vote end) {}
