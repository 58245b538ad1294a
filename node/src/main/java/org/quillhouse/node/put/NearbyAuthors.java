package org.quillhouse.node.put;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.AuthorLog;
import org.quillhouse.text.history.AuthorLogs;

/// Finds who typed or deleted near each change of one PUT, if one stamp cannot build on the whole
/// story. The editor's review marks the PUT's sentence unless a stamp names them.
///
/// The story must not change meanwhile. Each of the first 1,024 searches reads up to 2,048 pieces.
final class NearbyAuthors {
  /// Those who are within the first distance come before those within the second, a laptop's reach.
  private static final int[] REACHES = {64, 400};

  /// The rest of a stamp is left to the newest edits, wherever they are.
  private static final int MAX_AUTHORS = 12;

  private static final int MAX_SEARCHES = 1024;

  /// The text does not record who deleted what, so the last spans of the newest authors are read.
  private static final int AUTHORS_READ = 1024;

  private static final int SPANS_READ = 16;

  private final Replica story;
  private final Section section;
  private final NavigableMap<Integer, Set<Author>> deletersByPosition = new TreeMap<>();
  private final Set<Author> named = new HashSet<>();
  private int searches;

  NearbyAuthors(Replica story, Section section) {
    this.story = story;
    this.section = section;
    AuthorLogs logs = story.history().logs;
    for (int i = Math.max(0, logs.size() - AUTHORS_READ); i < logs.size(); i++) {
      AuthorLog log = logs.get(i);
      for (int span = Math.max(0, log.spanCount() - SPANS_READ); span < log.spanCount(); span++) {
        if (log.isDelete(span)) {
          onDeleted(
              log.author, new Id(logs.get(log.targetAuthor(span)).author, log.targetStep(span)));
        }
      }
    }
  }

  /// Those near either end of a splice whom no stamp of this PUT has named.
  List<Author> unnamedNear(Splice splice) {
    var found = new LinkedHashSet<Author>();
    if (searches++ < MAX_SEARCHES) {
      for (int reach : REACHES) {
        var near = new ArrayList<>(near(splice.at(), reach));
        if (splice.deleted() > 0) {
          near.addAll(near(splice.at() + splice.deleted(), reach));
        }
        near.removeAll(named);
        // The older an edit is, the likelier that a newer one builds on it.
        near.sort(Comparator.comparingInt(this::lastBurstOf).reversed());
        found.addAll(near);
      }
    }
    return found.stream().limit(MAX_AUTHORS).toList();
  }

  void onStamped(CausalStamp stamp) {
    stamp.saw().forEach(step -> named.add(step.author()));
  }

  private Set<Author> near(int position, int reach) {
    var near = new LinkedHashSet<>(story.typistsNear(section, position, reach));
    deletersByPosition
        .subMap(position - reach, true, position + reach, true)
        .values()
        .forEach(near::addAll);
    return near;
  }

  private void onDeleted(Author deleter, Id character) {
    if (story.sectionOf(character) == section) {
      deletersByPosition
          .computeIfAbsent(story.positionAfter(section, character), _ -> new LinkedHashSet<>())
          .add(deleter);
    }
  }

  private int lastBurstOf(Author author) {
    AuthorLog log = story.history().logs.of(author);
    return log.burst(log.spanCount() - 1);
  }
}
