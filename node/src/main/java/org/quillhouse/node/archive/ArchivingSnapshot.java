package org.quillhouse.node.archive;

import static org.quillhouse.node.net.peer.ArchivingRow.Kind.FROZEN;
import static org.quillhouse.node.net.peer.ArchivingRow.Kind.HANDOVER;
import static org.quillhouse.node.net.peer.ArchivingRow.Kind.ORIGIN;
import static org.quillhouse.node.net.peer.ArchivingRow.Kind.SUCCESSOR;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.net.peer.ArchivingRow;
import org.quillhouse.node.net.peer.ArchivingTable;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.access.AccessPolicy;

/// What the archivings of one moment mean. Any thread may call it, and a check is a few lookups.
public record ArchivingSnapshot(ArchivingTable table, Purges purges)
    implements AccessPolicy.Archivings {
  public static final ArchivingSnapshot EMPTY =
      new ArchivingSnapshot(ArchivingTable.EMPTY, new Purges(_ -> null));

  /// The times of a successor's `HANDOVER`, whose value is the story that it replaces. So no order
  /// that comes late can close a finished one again.
  static final long UNFINISHED = 0;

  static final long FINISHED = 1;

  /// A freeze ends by itself, so that a command that is killed leaves the story open.
  private static final long FREEZE_SECONDS = 30;

  /// Empty unless the story is archived. Only a line's latest story is open, so a successor that
  /// another has replaced is archived without an order of its own.
  public Optional<Succession> find(String story) {
    ArchivingRow row = table.rowOf(story);
    if (row == null) {
      return Optional.empty();
    }
    GossipMap.Entry own = row.entries().get(SUCCESSOR);
    if (own != null) {
      return Optional.of(succession(story, own.value(), own.epochSeconds()));
    }
    String latest = latestOf(story);
    return latest.equals(story)
        ? Optional.empty()
        : Optional.of(succession(story, latest, Succession.REPLACED));
  }

  private Succession succession(String story, String successor, long epochSeconds) {
    return new Succession(
        story,
        successor,
        originOf(story),
        epochSeconds,
        replacedBy(successor).orElse(""),
        isUnfinished(successor));
  }

  /// A new order. Its successor is unfinished, unless the line has it already.
  public Succession ordering(String story, String successor, long epochSeconds) {
    return table.get(ORIGIN, successor) != null
        ? succession(story, successor, epochSeconds)
        : new Succession(story, successor, originOf(story), epochSeconds, lastOpenOf(story), true);
  }

  /// The order that lets people into `successor`.
  public Map<String, GossipMap.Entry> finishing(String successor) {
    return replacedBy(successor)
        .map(it -> Map.of(HANDOVER.keyFor(successor), new GossipMap.Entry(FINISHED, it)))
        .orElse(Map.of());
  }

  @Override
  public boolean isUnfinished(String story) {
    GossipMap.Entry handover = table.get(HANDOVER, story);
    return handover != null && handover.epochSeconds() == UNFINISHED;
  }

  private Optional<String> replacedBy(String successor) {
    return Optional.ofNullable(table.get(HANDOVER, successor)).map(GossipMap.Entry::value);
  }

  /// The latest story of this line in which people could write.
  public String lastOpenOf(String story) {
    String latest = latestOf(story);
    return isUnfinished(latest) ? replacedBy(latest).orElseThrow() : latest;
  }

  @Override
  public List<String> lineOf(String story) {
    String origin = originOf(story);
    var line = new LinkedHashSet<String>();
    for (var left = new ArrayDeque<>(List.of(lastOpenOf(story))); !left.isEmpty(); ) {
      String id = left.remove();
      if (!id.equals(origin) && line.add(id)) {
        left.addAll(replacedBy(id).map(List::of).orElseGet(() -> predecessorsOf(id)));
      }
    }
    line.add(origin);
    return List.copyOf(line);
  }

  /// It reads a whole part, and is needed only for an order from before 0.3.0.
  private List<String> predecessorsOf(String successor) {
    return table
        .rowsAround(Shards.positionOf(successor))
        .filter(it -> it.entries().containsKey(SUCCESSOR))
        .filter(it -> successor.equals(Objects.requireNonNull(it.entries().get(SUCCESSOR)).value()))
        .map(ArchivingRow::story)
        .sorted()
        .toList();
  }

  /// When the story was last frozen, if ever.
  public Optional<Long> frozenAt(String story) {
    return Optional.ofNullable(table.get(FROZEN, story))
        .or(() -> Optional.ofNullable(table.get(SUCCESSOR, story)))
        .map(GossipMap.Entry::epochSeconds);
  }

  /// The time of a new freeze. An archived story keeps its last, since its successor's first edits
  /// can depend on it.
  public long timeToFreeze(String story, long nowEpochSeconds) {
    return find(story).flatMap(_ -> frozenAt(story)).orElse(nowEpochSeconds);
  }

  /// The id that wire systems know this story by.
  public String originOf(String story) {
    // A node that had not heard of an earlier archiving names a story in the middle of the line.
    return lastInChain(ORIGIN, story);
  }

  /// The story that people now write in: this one, unless it is archived.
  public String latestOf(String story) {
    String origin = originOf(story);
    return lastInChain(SUCCESSOR, table.get(SUCCESSOR, origin) == null ? story : origin);
  }

  private String lastInChain(ArchivingRow.Kind kind, String story) {
    var passed = new HashSet<String>();
    String last = story;
    // Concurrent archivings by two admins could form a cycle.
    while (passed.add(last)) {
      GossipMap.Entry next = table.get(kind, last);
      last = next == null ? last : next.value();
    }
    return last;
  }

  @Override
  public @Nullable String successorOf(String story) {
    return find(story).isPresent() ? latestOf(story) : null;
  }

  @Override
  public boolean isFrozen(String story) {
    return table.rows() > 0 && isFrozenAt(story, System.currentTimeMillis() / 1000);
  }

  public boolean isFrozenAt(String story, long epochSeconds) {
    GossipMap.Entry freeze = table.get(FROZEN, story);
    return freeze != null && Math.abs(epochSeconds - freeze.epochSeconds()) < FREEZE_SECONDS;
  }

  @Override
  public boolean isPurged(String story) {
    return purges.isPurged(story);
  }

  /// Whether no list or search may have the story.
  public boolean isUnlisted(String story) {
    return find(story).isPresent() || isUnfinished(story);
  }

  /// The archivings in the table's part that has this position.
  public List<Succession> around(int position) {
    return among(table.rowsAround(position));
  }

  public List<Succession> all() {
    return among(table.rowsChangedSince(ArchivingTable.EMPTY));
  }

  private List<Succession> among(Stream<ArchivingRow> rows) {
    return rows.map(ArchivingRow::story).sorted().flatMap(it -> find(it).stream()).toList();
  }
}
