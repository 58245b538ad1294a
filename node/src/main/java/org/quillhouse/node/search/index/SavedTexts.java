package org.quillhouse.node.search.index;

import java.util.Optional;
import org.quillhouse.text.TextSnapshot;

/// The node's own copies of stories, for one that is too large for the [Indexer] to build another.
public interface SavedTexts {
  /// All that was saved before this call, or empty if that cannot be had now. It may take seconds.
  Optional<TextSnapshot> of(String story) throws InterruptedException;
}
