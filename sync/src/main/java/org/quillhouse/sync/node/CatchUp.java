package org.quillhouse.sync.node;

import java.util.List;
import org.quillhouse.sync.wire.Reply;
import org.quillhouse.text.Edit;
import org.quillhouse.text.History;
import org.quillhouse.text.Version;

/// Walks one reader from its version to the present, a chunk at a time: first the pages that it
/// lacks, as they are, and then what is left, packed for it alone.
final class CatchUp {
  private final History saved;
  private final Pages pages;
  private Version has;
  private int nextPage;

  /// Whether the reader is so far behind that the shared tail is likely to be all news to it.
  private boolean lacksTail;

  private int packedWeight;

  CatchUp(History saved, Pages pages, Version has) {
    this.saved = saved;
    this.pages = pages;
    this.has = has;
    this.lacksTail = has.isEmpty();
  }

  boolean isDone() {
    return has.covers(saved.version());
  }

  /// The next chunk, of which there must be one.
  Reply.Chunk next(int link) {
    packedWeight = 0;
    while (nextPage < pages.size()) {
      Pages.Page page = pages.get(nextPage++);
      if (!has.covers(page.reach())) {
        lacksTail = true;
        return chunk(link, page, true);
      }
    }
    if (lacksTail) {
      lacksTail = false;
      Pages.Page tail = pages.recentTail();
      if (!has.covers(tail.reach())) {
        return chunk(link, tail, false);
      }
    }
    List<Edit> edits = saved.lacking(has, Pages.PAGE_WEIGHT);
    Pages.Page rest = Pages.Page.pack(edits);
    packedWeight = rest.weight();
    return chunk(link, rest, false);
  }

  /// How much work the last chunk was, which is none if it was packed already.
  int packedWeight() {
    return packedWeight;
  }

  private Reply.Chunk chunk(int link, Pages.Page page, boolean sealed) {
    has = has.union(page.reach());
    long remaining = isDone() ? 0 : 1 + pages.weightFrom(nextPage);
    return new Reply.Chunk(link, remaining, sealed, page.batch());
  }
}
