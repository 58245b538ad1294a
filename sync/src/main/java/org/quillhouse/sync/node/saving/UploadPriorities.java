package org.quillhouse.sync.node.saving;

import static java.util.Comparator.comparingInt;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.quillhouse.sync.Clock;

/// Says whose unfinished uploads give way on a full node. It is a multilevel feedback queue.
///
/// A user drops a level each time that their use, which is memory times time, doubles. So an upload
/// that never ends delays another only until its user has had twice as much as the other's. On one
/// level, those who have lost an upload go first, in that order. Levels last longer and longer, so
/// even the slowest uploads end in turn. For the node's thread.
final class UploadPriorities {
  /// The first level lasts for two seconds of the most that a user may hold.
  private static final double FIRST_LEVEL_BYTE_MILLIS = 2_000.0 * PartialUploads.MAX_USER_BYTES;

  private static final long NO_PLACE = Long.MAX_VALUE;

  private final class Use {
    long bytes;
    long sinceMillis = clock.nowMillis();
    double earlierByteMillis;
    long place = NO_PLACE;

    double byteMillis() {
      return earlierByteMillis + (double) bytes * (clock.nowMillis() - sinceMillis);
    }

    int level() {
      return Math.max(0, 1 + Math.getExponent(byteMillis() / FIRST_LEVEL_BYTE_MILLIS));
    }
  }

  private final Clock clock;
  private final Map<String, Use> byUser = new HashMap<>();
  private long lastPlace;

  UploadPriorities(Clock clock) {
    this.clock = clock;
  }

  void onResized(String user, long changeBytes) {
    Use use = useOf(user);
    use.earlierByteMillis = use.byteMillis();
    use.sinceMillis = clock.nowMillis();
    use.bytes += changeBytes;
  }

  void onDisplaced(String user) {
    Use use = useOf(user);
    use.place = Math.min(use.place, ++lastPlace);
  }

  void onCompleted(String user) {
    useOf(user).place = NO_PLACE;
  }

  /// Puts last the user who is to give way.
  Comparator<String> order() {
    return comparingInt((String user) -> useOf(user).level())
        .thenComparingLong(user -> useOf(user).place);
  }

  void forgetThoseIdleSince(long millis) {
    byUser.values().removeIf(use -> use.bytes == 0 && use.sinceMillis < millis);
  }

  private Use useOf(String user) {
    return byUser.computeIfAbsent(user, _ -> new Use());
  }
}
