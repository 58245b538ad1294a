package org.quillhouse.node.archive;

import com.google.common.base.Suppliers;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Supplier;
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

  /// By successor. Its value is the story that it replaces, and its time [#UNFINISHED] or
  /// [#FINISHED], so no order that comes late can close a finished one again.
  private static final String HANDOVER = "handover/";

  private static final long UNFINISHED = 0;
  private static final long FINISHED = 1;

  /// A freeze ends by itself, so that a command that is killed leaves the story open.
  private static final long FREEZE_SECONDS = 30;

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
        order.put(SUCCESSOR + story, new GossipMap.Entry(epochSeconds, successor));
      }
      order.put(ORIGIN + successor, new GossipMap.Entry(epochSeconds, origin));
      if (!replaces.isEmpty()) {
        order.put(
            HANDOVER + successor,
            new GossipMap.Entry(unfinished ? UNFINISHED : FINISHED, replaces));
      }
      if (!origin.equals(story)) {
        // A backup lacks the succession that began this story, if that was later replaced.
        order.put(ORIGIN + story, new GossipMap.Entry(epochSeconds, origin));
      }
      return order;
    }
  }

  /// Whether this key of the orders is part of an archiving.
  public static boolean owns(String key) {
    return Stream.of(SUCCESSOR, ORIGIN, FROZEN, HANDOVER).anyMatch(key::startsWith);
  }

  /// Empty unless the story is archived. Only a line's latest story is open, so a successor that
  /// another has replaced is archived without an order of its own.
  public Optional<Succession> find(String story) {
    GossipMap.Entry own = orders.get(SUCCESSOR + story);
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
    return orders.get(ORIGIN + successor) != null
        ? succession(story, successor, epochSeconds)
        : new Succession(story, successor, originOf(story), epochSeconds, lastOpenOf(story), true);
  }

  /// The order that lets people into `successor`.
  public Map<String, GossipMap.Entry> finishing(String successor) {
    return replacedBy(successor)
        .map(it -> Map.of(HANDOVER + successor, new GossipMap.Entry(FINISHED, it)))
        .orElse(Map.of());
  }

  @Override
  public boolean isUnfinished(String story) {
    GossipMap.Entry handover = orders.get(HANDOVER + story);
    return handover != null && handover.epochSeconds() == UNFINISHED;
  }

  private Optional<String> replacedBy(String successor) {
    return Optional.ofNullable(orders.get(HANDOVER + successor)).map(GossipMap.Entry::value);
  }

  /// The latest story of this line in which people could write.
  public String lastOpenOf(String story) {
    String latest = latestOf(story);
    return isUnfinished(latest) ? replacedBy(latest).orElseThrow() : latest;
  }

  @Override
  public List<String> lineOf(String story) {
    return lineOf(story, Suppliers.memoize(this::predecessors));
  }

  private List<String> lineOf(String story, Supplier<Map<String, List<String>>> predecessors) {
    String origin = originOf(story);
    var line = new LinkedHashSet<String>();
    for (var left = new ArrayDeque<>(List.of(lastOpenOf(story))); !left.isEmpty(); ) {
      String id = left.remove();
      if (!id.equals(origin) && line.add(id)) {
        left.addAll(
            replacedBy(id)
                .map(List::of)
                .orElseGet(() -> predecessors.get().getOrDefault(id, List.of())));
      }
    }
    line.add(origin);
    return List.copyOf(line);
  }

  private Map<String, List<String>> predecessors() {
    return orders.under(SUCCESSOR).entrySet().stream()
        .collect(
            Collectors.groupingBy(
                it -> it.getValue().value(),
                Collectors.mapping(Map.Entry::getKey, Collectors.toList())));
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

  public Purges purges() {
    return new Purges(orders::get);
  }

  /// Each purged story, with the first of its line. O(orders).
  public SortedMap<String, String> purged() {
    return Purges.originsIn(orders);
  }

  @Override
  public boolean isPurged(String story) {
    return purges().isPurged(story);
  }

  public ArchivingSnapshot snapshot() {
    var latest = new HashMap<String, String>();
    all().forEach(it -> latest.put(it.story(), latestOf(it.story())));
    Supplier<Map<String, List<String>>> predecessors = Suppliers.memoize(this::predecessors);
    var lines = new HashMap<String, List<String>>();
    latest.values().forEach(it -> lines.computeIfAbsent(it, _ -> lineOf(it, predecessors)));
    return new ArchivingSnapshot(
        latest,
        frozen().stream().filter(this::isFrozen).collect(Collectors.toSet()),
        orders.under(HANDOVER).keySet().stream()
            .filter(this::isUnfinished)
            .collect(Collectors.toSet()),
        purged().keySet(),
        lines);
  }

  public List<Succession> all() {
    return Stream.of(SUCCESSOR, ORIGIN)
        .flatMap(prefix -> orders.under(prefix).keySet().stream())
        .distinct()
        .flatMap(it -> find(it).stream())
        .toList();
  }
}
