package org.quillhouse.node.signoff;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.feed.FeedLanes;

/// The sets of homes at which a request has just timed out. Homes that wait for an operator still
/// answer heartbeats, so each request would otherwise wait for them again. One thread keeps a read
/// waiting at each set, and forgets the set as soon as that is answered. It affects speed, and
/// never what is listed in the end. For any thread.
final class StalledHomes {
  private static final Duration PAUSE = Duration.ofMillis(100);

  private final Set<Set<String>> stalled = ConcurrentHashMap.newKeySet();

  boolean contains(Set<String> homes) {
    return stalled.contains(homes);
  }

  /// @param probe reads a small story from those homes, unless it has left them
  void add(Set<String> homes, ConcurrencyLimit.Work<?> probe) {
    if (stalled.add(homes)) {
      Thread.startVirtualThread(() -> watch(homes, probe));
    }
  }

  private void watch(Set<String> homes, ConcurrencyLimit.Work<?> probe) {
    try {
      while (FeedLanes.unlessDown(probe).isEmpty()) {
        Thread.sleep(PAUSE);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (CoreBusyException _) {
      // That says nothing about the homes.
    } finally {
      stalled.remove(homes);
    }
  }
}
