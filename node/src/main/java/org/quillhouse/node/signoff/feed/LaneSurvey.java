package org.quillhouse.node.signoff.feed;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.quillhouse.node.net.CoreBusyException;

/// Makes sure that a poll knows of every spare lane, or says that it may not.
///
/// Two of a lane's homes know of it before anything is filed there, and a node hears what a peer
/// knows before any reply of that peer. So after a quorum read from each set of homes, this node
/// knows of every lane that had a request when the reads began. Homes that cannot be read may be
/// taking sign-offs beyond a cut, in a lane of their own. Used once.
final class LaneSurvey {
  private static final Duration CHECK_TIME = Duration.ofMillis(50);

  private final SignOffStore store;
  private final Map<String, Forked<Boolean>> reads = new LinkedHashMap<>();

  /// Begins the reads.
  LaneSurvey(SignOffStore store, FeedLanes lanes) throws InterruptedException, CoreBusyException {
    this.store = store;
    List<String> probes = store.emptyStoryOnEachSetOfHomes();
    // The poll's own reads are from the only set.
    for (String probe : probes.size() == 1 ? List.<String>of() : probes) {
      reads.put(
          probe,
          new Forked<>(() ->
              FeedLanes.unlessDown(
                      () -> {
                        lanes.checkReach(probe);
                        return store.read(probe);
                      })
                  .isPresent()));
    }
  }

  /// @param unheard the probe of each set of homes that gave no answer
  record Result(List<String> unheard) {
    /// Tells this outage from others, and is above 0.
    long outage() {
      return Integer.toUnsignedLong(unheard.hashCode()) + 1;
    }
  }

  /// Waits for the reads.
  Result await() throws InterruptedException, CoreBusyException {
    var unheard = new ArrayList<String>();
    for (Map.Entry<String, Forked<Boolean>> read : reads.entrySet()) {
      if (!isAnswered(read.getKey(), read.getValue())) {
        unheard.add(read.getKey());
      }
    }
    return new Result(unheard);
  }

  /// Homes that fall silent must not hold up a kill from elsewhere until the read times out.
  private boolean isAnswered(String probe, Forked<Boolean> read)
      throws InterruptedException, CoreBusyException {
    while (!read.endsWithin(CHECK_TIME)) {
      if (!store.isInReach(probe)) {
        return false;
      }
    }
    return read.join();
  }
}
