package org.quillhouse.node.search.index;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;

/// How a list of stories is sorted. Ties go by id.
public enum ListOrder {
  /// By the last change, latest first.
  LATEST,
  /// Longest waiting first: by the hand-in, or for a story that is not ready by its last change.
  WAITING;

  /// Where a story stands in a list.
  public record Position(long rank, String id) implements Comparable<Position> {
    @Override
    public int compareTo(Position other) {
      return rank != other.rank ? Long.compare(rank, other.rank) : id.compareTo(other.id);
    }
  }

  public Position positionOf(StorySummary story) {
    long readyMillis = story.routing().readySinceMillis();
    long rank =
        switch (this) {
          case LATEST -> -story.changedAtMillis();
          case WAITING -> readyMillis > 0 ? readyMillis : story.changedAtMillis();
        };
    return new Position(rank, story.id());
  }

  /// The first `limit` stories of `summaries`, each once.
  public List<StorySummary> first(List<StorySummary> summaries, int limit) {
    var seen = new HashSet<String>();
    return summaries.stream()
        .sorted(Comparator.comparing(this::positionOf))
        .filter(it -> seen.add(it.id()))
        .limit(limit)
        .toList();
  }
}
