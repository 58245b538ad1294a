package org.quillhouse.node.archive;

import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.net.peer.GossipMap;

/// Which archived stories have been purged. It is a view of the orders, of a node or in a backup,
/// and a check is a lookup or two. Any thread may call it.
///
/// A sign-off names the story that its words came from, unless that is the first of its line.
/// Before 0.4.0 none did. So one that names no story is erased with any story of its line.
///
/// @param orders gives the entry under a key, or null
public record Purges(Function<String, GossipMap.@Nullable Entry> orders) {
  /// With a story's id. The value is the first story of its line.
  private static final String PURGED = "purged/";

  /// With the first story of a line in which any is purged.
  private static final String LINE = "purged-line/";

  /// With a purged story's id, once the follower's folder lacks its words.
  private static final String FOLLOWED = "purge-followed/";

  private static final GossipMap.Entry PRESENT = new GossipMap.Entry(0, "");

  public static Map<String, GossipMap.Entry> order(String story, String origin) {
    return Map.of(PURGED + story, new GossipMap.Entry(0, origin), LINE + origin, PRESENT);
  }

  public static Map<String, GossipMap.Entry> orderOnceFollowed(String story) {
    return Map.of(FOLLOWED + story, PRESENT);
  }

  /// Each story that these orders purge, with the first of its line.
  public static SortedMap<String, String> originsIn(Map<String, GossipMap.Entry> orders) {
    var origins = new TreeMap<String, String>();
    orders.forEach((key, entry) -> {
      if (key.startsWith(PURGED)) {
        origins.put(key.substring(PURGED.length()), entry.value());
      }
    });
    return origins;
  }

  /// The same for a node's orders.
  public static SortedMap<String, String> originsIn(GossipMap orders) {
    var origins = new TreeMap<String, String>();
    orders.under(PURGED).forEach((story, entry) -> origins.put(story, entry.value()));
    return origins;
  }

  /// Just the purges among these orders.
  public static Map<String, GossipMap.Entry> among(Map<String, GossipMap.Entry> orders) {
    var purges = new HashMap<String, GossipMap.Entry>();
    originsIn(orders).forEach((story, origin) -> purges.putAll(order(story, origin)));
    return purges;
  }

  public boolean isPurged(String story) {
    return orders.apply(PURGED + story) != null;
  }

  /// Whether the sign-offs that are from this story, or count as from it, have lost their words.
  public boolean erasesSignOffsFrom(String story) {
    return isPurged(story) || isInLine(story);
  }

  /// Whether any story is purged in the line that `origin` begins.
  public boolean isInLine(String origin) {
    return orders.apply(LINE + origin) != null;
  }

  public boolean isFollowed(String story) {
    return orders.apply(FOLLOWED + story) != null;
  }
}
