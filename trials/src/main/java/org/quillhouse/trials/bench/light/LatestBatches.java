package org.quillhouse.trials.bench.light;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.text.codec.AuthorTable;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// One node's latest batches of one story, decoded. A node sends the same bytes to all its readers,
/// so only the first on each thread decodes them.
final class LatestBatches {
  private static final int KEPT = 8;

  /// A batch, and its stream's authors before and after it.
  record Decoded(
      byte[] bytes, List<Author> before, List<Author> after, List<SharedStory.Step> steps) {}

  private final SharedStory story;
  private final ArrayDeque<Decoded> newestFirst = new ArrayDeque<>(KEPT);
  private AuthorTable table = new AuthorTable();
  private List<Author> inTable = List.of();

  LatestBatches(SharedStory story) {
    this.story = story;
  }

  Decoded decode(byte[] batch, List<Author> authors) {
    for (Decoded known : newestFirst) {
      if (Arrays.equals(known.bytes(), batch) && known.before().equals(authors)) {
        return known;
      }
    }
    if (!inTable.equals(authors)) {
      table = new AuthorTable(authors);
    }
    List<Edit> edits = Batch.decode(batch, table, Protocol.MAX_BATCH_WEIGHT);
    inTable = table.size() == authors.size() ? authors : table.authors();
    if (newestFirst.size() == KEPT) {
      newestFirst.removeLast();
    }
    newestFirst.addFirst(new Decoded(batch, authors, inTable, story.stepsOf(edits)));
    return newestFirst.getFirst();
  }
}
