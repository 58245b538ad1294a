package org.quillhouse.sync.node.replica;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.protocol.Vote;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.PageNeeds;

/// The bytes of a [CheckedBatch] whose steps have just entered the saved history.
///
/// @param edits those that were new. A guest makes each only if it is asked for.
/// @param weight what the history grew by, which is far less than the edits weigh if it joined them
/// @param end how far it takes its author
/// @param needs null on a guest that has only loaded it
public record SavedPage(
    byte[] batch, List<Edit> edits, int weight, Vote end, @Nullable PageNeeds needs) {}
