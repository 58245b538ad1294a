package org.quillhouse.sync.node.pacing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.protocol.ClusterReply.Load;

/// Redirects the laptops of a story with few readers to one of its homes. A story with 64 or more
/// there is left spread over guests.
///
/// A keystroke that enters at the home where all its readers are costs four packets between nodes.
/// Through a guest it costs fifteen, and its readers wait a hop longer. But a thousand readers on
/// one home would cost it more than that saves.
public final class HomeAffinity {
  /// The wait before a redirect: long enough for the slowest home to have reported, and for a
  /// short-lived script to have left.
  public static final int AFTER_MILLIS = 1_000;

  public static final int MAX_LAPTOPS_ON_HOME = 64;

  /// Nodes decide independently and on stale reports, so a node redirects its laptops only if as
  /// many from every node would fit on the home, or if it has at most this many.
  private static final int FEW_LAPTOPS = 3;

  private HomeAffinity() {}

  /// Whether a node has so few of a story's laptops that it may redirect those who have just come.
  public static boolean areFew(int laptopsHere, int clusterSize) {
    return laptopsHere <= Math.max(FEW_LAPTOPS, MAX_LAPTOPS_ON_HOME / clusterSize);
  }

  /// The story's first home that is ready and has it in its [ServingShare], unless that is this
  /// node or is full. A home takes a slow one's stories only while it has room.
  ///
  /// @param laptopsOn gives how many have the story open on a home, or nothing if it is not in
  ///   sync, answering and in this site
  public static Optional<String> bestHome(
      String story,
      String self,
      List<String> homes,
      Function<String, Load> loadOf,
      Function<String, OptionalInt> laptopsOn) {
    boolean isFromSlowHome = false;
    for (String home : inOrder(story, homes)) {
      Load load = loadOf.apply(home);
      if (!ServingShare.includes(load, story)) {
        isFromSlowHome = true;
        continue;
      }
      OptionalInt laptops = laptopsOn.apply(home);
      if (laptops.isPresent()) {
        boolean isFull =
            laptops.getAsInt() >= MAX_LAPTOPS_ON_HOME
                || (!load.hasRoom() && (isFromSlowHome || !load.isWhole()));
        return home.equals(self) || isFull ? Optional.empty() : Optional.of(home);
      }
    }
    return Optional.empty();
  }

  /// Whether the laptops here are part of an audience that is too large to gather on one home. A
  /// small one shares a home as its standby, so it is still together after its node has failed.
  public static boolean isCrowd(
      boolean isHome,
      int laptopsHere,
      List<String> homes,
      Function<String, OptionalInt> laptopsOn) {
    return laptopsHere > (isHome ? MAX_LAPTOPS_ON_HOME : FEW_LAPTOPS)
        || homes.stream().anyMatch(home -> laptopsOn.apply(home).orElse(0) >= MAX_LAPTOPS_ON_HOME);
  }

  /// Every node has the same order for one `key`, and all orders are as likely. So each home comes
  /// first for a third of its stories, and its laptops' standbys are divided between the other two.
  public static List<String> inOrder(String key, List<String> nodes) {
    var ordered = new ArrayList<>(nodes);
    if (!ordered.isEmpty()) {
      long hash = Shards.hash(key) >>> 32;
      Collections.rotate(ordered, -Math.floorMod(hash, nodes.size()));
      if (hash / nodes.size() % 2 == 1) {
        Collections.reverse(ordered.subList(1, ordered.size()));
      }
    }
    return ordered;
  }
}
