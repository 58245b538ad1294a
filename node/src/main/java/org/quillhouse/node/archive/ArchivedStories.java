package org.quillhouse.node.archive;

import static org.quillhouse.node.archive.ArchivingSnapshot.FINISHED;
import static org.quillhouse.node.archive.ArchivingSnapshot.UNFINISHED;
import static org.quillhouse.node.net.peer.ArchivingRow.Kind.FROZEN;
import static org.quillhouse.node.net.peer.ArchivingRow.Kind.HANDOVER;
import static org.quillhouse.node.net.peer.ArchivingRow.Kind.ORIGIN;
import static org.quillhouse.node.net.peer.ArchivingRow.Kind.SUCCESSOR;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.sync.node.access.AccessPolicy;

/// Which stories are archived, and which carry them on. This is kept outside the stories, so it
/// works for one that no node can load. Each question goes to the [ArchivingSnapshot] of that
/// moment. Any thread may call it.
public record ArchivedStories(GossipMap orders) implements AccessPolicy.Archivings {
  /// That `story` was archived, and is carried on by `successor`.
  ///
  /// @param origin the first story of their line, under whose id the sign-offs of all are kept
  /// @param replaces the line's last open story before the successor. It is empty if a release
  ///   before 0.3.0 gave the order.
  /// @param unfinished whether the successor may still lack some of its text, so that nobody but
  ///   `archive` may reach it
  public record Succession(
      String story,
      String successor,
      String origin,
      long epochSeconds,
      String replaces,
      boolean unfinished) {
    /// The time of a succession that no order gave: `story` was a successor, and another has taken
    /// its place.
    static final long REPLACED = 0;

    /// As releases before 0.3.0 stored it.
    public Succession(String story, String successor, String origin, long epochSeconds) {
      this(story, successor, origin, epochSeconds, "", false);
    }

    public Succession asFinished() {
      return new Succession(story, successor, origin, epochSeconds, replaces, false);
    }

    public boolean isReplaced() {
      return epochSeconds == REPLACED;
    }

    /// The earliest time that an order can have, and win over this one.
    public long replaceableAtMillis() {
      return (epochSeconds + 1) * 1000;
    }

    public Map<String, GossipMap.Entry> asOrder() {
      var order = new HashMap<String, GossipMap.Entry>();
      if (!isReplaced()) {
        order.put(SUCCESSOR.keyFor(story), new GossipMap.Entry(epochSeconds, successor));
      }
      order.put(ORIGIN.keyFor(successor), new GossipMap.Entry(epochSeconds, origin));
      if (!replaces.isEmpty()) {
        order.put(
            HANDOVER.keyFor(successor),
            new GossipMap.Entry(unfinished ? UNFINISHED : FINISHED, replaces));
      }
      if (!origin.equals(story)) {
        // A backup lacks the succession that began this story, if that was later replaced.
        order.put(ORIGIN.keyFor(story), new GossipMap.Entry(epochSeconds, origin));
      }
      return order;
    }
  }

  /// The order that stops all edits to `story` for a while, so that its successor can be named.
  public static Map<String, GossipMap.Entry> freezing(String story, long epochSeconds) {
    return Map.of(FROZEN.keyFor(story), new GossipMap.Entry(epochSeconds, ""));
  }

  /// The archivings now, for a caller that asks several questions. It costs nothing.
  public ArchivingSnapshot snapshot() {
    return new ArchivingSnapshot(orders.archivings(), purges());
  }

  /// Empty unless the story is archived.
  public Optional<Succession> find(String story) {
    return snapshot().find(story);
  }

  /// Throws a 503 if a story that was open when a write began is archived now. A home sends the
  /// order ahead of its later votes, so a write that is saved and passes this is in the successor.
  public void requireNotArchivedMeanwhile(String story) {
    if (find(story).isPresent()) {
      throw HttpProblem.notNow(
          "The story was archived meanwhile, and its successor may lack this. Send it again.");
    }
  }

  /// The id that wire systems know this story by.
  public String originOf(String story) {
    return snapshot().originOf(story);
  }

  /// The story that people now write in: this one, unless it is archived.
  public String latestOf(String story) {
    return snapshot().latestOf(story);
  }

  @Override
  public @Nullable String successorOf(String story) {
    return snapshot().successorOf(story);
  }

  @Override
  public boolean isFrozen(String story) {
    return snapshot().isFrozen(story);
  }

  @Override
  public boolean isUnfinished(String story) {
    return snapshot().isUnfinished(story);
  }

  @Override
  public List<String> lineOf(String story) {
    return snapshot().lineOf(story);
  }

  @Override
  public boolean isPurged(String story) {
    return purges().isPurged(story);
  }

  public Purges purges() {
    return new Purges(orders::get);
  }

  /// Each purged story, with the first of its line. O(orders).
  public SortedMap<String, String> purged() {
    return Purges.originsIn(orders);
  }
}
