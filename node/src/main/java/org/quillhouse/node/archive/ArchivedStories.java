package org.quillhouse.node.archive;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.sync.node.access.AccessPolicy;
import org.quillhouse.sync.node.access.ArchivingSnapshot;

/// Which stories are archived, and which carry them on. This is kept outside the stories, so it
/// works for one that no node can load. Any thread may call it; a check is one lookup.
public record ArchivedStories(GossipMap orders) implements AccessPolicy.Archivings {
  private static final String SUCCESSOR = "successor/";
  private static final String ORIGIN = "origin/";
  private static final String FROZEN = "frozen/";

  /// A freeze ends by itself, so that a command that is killed leaves the story open.
  private static final long FREEZE_SECONDS = 30;

  /// That `story` was archived, and is carried on by `successor`.
  ///
  /// @param origin the first story of their line, under whose id the sign-offs of all are kept
  public record Succession(String story, String successor, String origin, long epochSeconds) {
    /// The time of a succession that no order gave: `story` was a successor, and another has taken
    /// its place.
    static final long REPLACED = 0;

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
        order.put(SUCCESSOR + story, new GossipMap.Entry(epochSeconds, successor));
      }
      order.put(ORIGIN + successor, new GossipMap.Entry(epochSeconds, origin));
      if (!origin.equals(story)) {
        // A backup lacks the succession that began this story, if that was later replaced.
        order.put(ORIGIN + story, new GossipMap.Entry(epochSeconds, origin));
      }
      return order;
    }
  }

  /// Empty unless the story is archived. Only a line's latest story is open, so a successor that
  /// another has replaced is archived without an order of its own.
  public Optional<Succession> find(String story) {
    GossipMap.Entry own = orders.get(SUCCESSOR + story);
    if (own != null) {
      return Optional.of(new Succession(story, own.value(), originOf(story), own.epochSeconds()));
    }
    String latest = latestOf(story);
    return latest.equals(story)
        ? Optional.empty()
        : Optional.of(new Succession(story, latest, originOf(story), Succession.REPLACED));
  }

  /// The order that stops all edits to `story` for a while, so that its successor can be named.
  public static Map<String, GossipMap.Entry> freezing(String story, long epochSeconds) {
    return Map.of(FROZEN + story, new GossipMap.Entry(epochSeconds, ""));
  }

  /// When the story was last frozen, if ever.
  public Optional<Long> frozenAt(String story) {
    return Optional.ofNullable(orders.get(FROZEN + story))
        .or(() -> Optional.ofNullable(orders.get(SUCCESSOR + story)))
        .map(GossipMap.Entry::epochSeconds);
  }

  /// The time of a new freeze. An archived story keeps its last, since its successor's first edits
  /// can depend on it.
  public long timeToFreeze(String story, long nowEpochSeconds) {
    return find(story).flatMap(_ -> frozenAt(story)).orElse(nowEpochSeconds);
  }

  /// The stories for which `archive` has been begun, whether or not it has finished.
  public Set<String> frozen() {
    return Set.copyOf(orders.under(FROZEN).keySet());
  }

  /// The id that wire systems know this story by.
  public String originOf(String story) {
    // A node that had not heard of an earlier archiving names a story in the middle of the line.
    return lastInChain(ORIGIN, story);
  }

  /// The story that people now write in: this one, unless it is archived.
  public String latestOf(String story) {
    String origin = originOf(story);
    return lastInChain(SUCCESSOR, orders.get(SUCCESSOR + origin) == null ? story : origin);
  }

  private String lastInChain(String prefix, String story) {
    var passed = new HashSet<String>();
    String last = story;
    // Concurrent archivings by two admins could form a cycle.
    while (passed.add(last)) {
      GossipMap.Entry next = orders.get(prefix + last);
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
    return isFrozenAt(story, System.currentTimeMillis() / 1000);
  }

  public boolean isFrozenAt(String story, long epochSeconds) {
    GossipMap.Entry freeze = orders.get(FROZEN + story);
    return freeze != null && Math.abs(epochSeconds - freeze.epochSeconds()) < FREEZE_SECONDS;
  }

  public ArchivingSnapshot snapshot() {
    var latest = new HashMap<String, String>();
    all().forEach(it -> latest.put(it.story(), latestOf(it.story())));
    return new ArchivingSnapshot(
        latest, frozen().stream().filter(this::isFrozen).collect(Collectors.toSet()));
  }

  public List<Succession> all() {
    return Stream.of(SUCCESSOR, ORIGIN)
        .flatMap(prefix -> orders.under(prefix).keySet().stream())
        .distinct()
        .flatMap(it -> find(it).stream())
        .toList();
  }
}
