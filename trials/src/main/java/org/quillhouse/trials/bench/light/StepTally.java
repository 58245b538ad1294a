package org.quillhouse.trials.bench.light;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.history.Version;

/// What a light laptop keeps in place of a replica: how many steps it has of each author, and the
/// checksum of them all. It refuses a gap, and a step before the one that it builds on. O(1) for
/// each edit.
final class StepTally {
  private final SharedStory story;
  private int[] counts = new int[0];
  private long checksum;

  StepTally(SharedStory story, CopyDigest stored) {
    this.story = story;
    checksum = stored.checksum();
    stored.version().stream()
        .forEach(author -> advance(story.writer(author.getKey()).index(), author.getValue()));
  }

  int count(int writer) {
    return writer < counts.length ? counts[writer] : 0;
  }

  /// Whether all of `steps` could be added, in their order.
  boolean isReadyFor(List<SharedStory.Step> steps) {
    int[] after = Arrays.copyOf(counts, story.writers().size());
    for (SharedStory.Step step : steps) {
      int writer = step.writer().index();
      if (step.from() > after[writer] || after[step.neededWriter()] < step.neededCount()) {
        return false;
      }
      after[writer] = Math.max(after[writer], step.to());
    }
    return true;
  }

  /// Returns how many of its author's steps were here before.
  int add(SharedStory.Step step) {
    int had = count(step.writer().index());
    if (step.from() > had || count(step.neededWriter()) < step.neededCount()) {
      throw new IllegalStateException(
          "a reader of %s got an edit before one that it follows: %s"
              .formatted(story.id, step.edit()));
    }
    if (step.to() > had) {
      checksum +=
          step.from() == had
              ? step.checksum()
              : CopyDigest.CHECKSUM.of(step.edit().slice(had, step.to()));
      advance(step.writer().index(), step.to());
    }
    return had;
  }

  Map<Author, Integer> counts() {
    var byAuthor = new HashMap<Author, Integer>();
    story.writers().forEach(writer -> byAuthor.put(writer.author(), count(writer.index())));
    return byAuthor;
  }

  CopyDigest digest() {
    return new CopyDigest(Version.of(counts()), checksum);
  }

  private void advance(int writer, int count) {
    if (writer >= counts.length) {
      counts = Arrays.copyOf(counts, writer + 1 + writer / 2);
    }
    counts[writer] = count;
  }
}
