package org.quillhouse.sync.node.replica;

import java.util.HashMap;
import java.util.Map;
import org.quillhouse.sync.protocol.Vote;
import org.quillhouse.text.edit.Author;

/// Gives an author's checksum at any point among its saved steps, for one reader who goes through a
/// story in order.
///
/// A replica keeps the checksum only at the last saved step. This adds or subtracts the steps from
/// there, or from where it was last asked if that is nearer. So a keystroke costs O(1), and a whole
/// story is summed once.
final class SavedChecksums {
  private final StoryReplica replica;

  /// Only of authors who then had later steps saved.
  private final Map<Author, Vote> lastAsked = new HashMap<>();

  SavedChecksums(StoryReplica replica) {
    this.replica = replica;
  }

  long sumAt(Author author, int count) {
    AuthorProgress progress = replica.get(author);
    int saved = progress.saved();
    if (count == saved) {
      lastAsked.remove(author);
      return progress.sumAt(saved);
    }
    Vote last = lastAsked.getOrDefault(author, new Vote(author, 0, 0));
    Vote known = Math.abs(count - last.count()) < saved - count ? last : progress.voteAt(saved);
    long sum =
        known.count() <= count
            ? known.checksum() + sumOf(author, known.count(), count)
            : known.checksum() - sumOf(author, count, known.count());
    lastAsked.put(author, new Vote(author, count, sum));
    return sum;
  }

  /// An edit at a time, so that a long stretch is never in memory twice.
  private long sumOf(Author author, int from, int to) {
    long sum = 0;
    for (int step = from; step < to; ) {
      var edit = replica.saved().firstEditOf(author, step, to);
      sum += replica.checksum().of(edit);
      step = edit.end();
    }
    return sum;
  }
}
