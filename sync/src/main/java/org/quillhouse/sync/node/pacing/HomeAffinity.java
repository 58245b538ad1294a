package org.quillhouse.sync.node.pacing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;
import org.quillhouse.sync.Shards;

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

  /// Nodes decide independently and on stale reports, so only a node with at most this many of the
  /// story's laptops redirects them.
  private static final int MAX_LAPTOPS_TO_REDIRECT = 3;

  /// With people waiting on this many guests, an audience is spread out, however few are on a home.
  private static final int SPREAD_GUESTS = 4;

  private HomeAffinity() {}

  /// A better node than this one for a laptop that has the story open.
  ///
  /// @param laptopsOn gives how many have the story open on a home, or nothing if it is not in sync
  ///   and answering
  public static Optional<String> nearerHome(
      String story,
      String self,
      int laptopsHere,
      List<String> homes,
      Function<String, OptionalInt> laptopsOn) {
    if (laptopsHere > MAX_LAPTOPS_TO_REDIRECT) {
      return Optional.empty();
    }
    for (String home : inOrder(story, homes)) {
      OptionalInt laptops = laptopsOn.apply(home);
      if (laptops.isPresent()) {
        return Optional.of(home)
            .filter(_ -> !home.equals(self) && laptops.getAsInt() < MAX_LAPTOPS_ON_HOME);
      }
    }
    return Optional.empty();
  }

  /// The homes that a laptop should prefer as its standby, or none if any node will do. A small
  /// audience shares one, so it is still together after its node has failed. A large one must not,
  /// since the other homes are the busiest nodes then.
  public static List<String> forStandby(
      String story, boolean isHome, int laptopsHere, int guests, List<String> homes) {
    int most = isHome && guests < SPREAD_GUESTS ? MAX_LAPTOPS_ON_HOME : MAX_LAPTOPS_TO_REDIRECT;
    return laptopsHere > most ? List.of() : inOrder(story, homes);
  }

  /// Every node has the same order, and each home comes first for a third of its stories.
  private static List<String> inOrder(String story, List<String> homes) {
    var ordered = new ArrayList<>(homes);
    Collections.rotate(ordered, -Math.floorMod(Shards.hash(story) >>> 32, homes.size()));
    return ordered;
  }
}
