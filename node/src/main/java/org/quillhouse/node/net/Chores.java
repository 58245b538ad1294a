package org.quillhouse.node.net;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The one way in which a node runs lasting work off its core. A chore's step is repeated until it
/// is done, whatever it throws, and its last failure is shown for as long as it stands. So no work
/// ends in silence while the node looks healthy. Any thread may call it.
public final class Chores {
  private static final Logger LOG = LoggerFactory.getLogger(Chores.class);

  /// Even a chore with no pause of its own must not spin on a failure.
  private static final Duration LEAST_RETRY_TIME = Duration.ofMillis(500);

  public enum Next {
    AGAIN,
    DONE
  }

  public interface Step {
    /// A busy core is no failure, and the step is only repeated.
    Next take() throws InterruptedException, CoreBusyException, IOException, ExecutionException;
  }

  private final Map<Thread, String> failures = new ConcurrentHashMap<>();

  /// @param name says what it does, as in "repairing the feed"
  /// @param pause comes between two steps
  public Thread start(String name, Duration pause, Step step) {
    return Thread.ofVirtual().name(name).start(() -> run(name, pause, step));
  }

  /// For one that waits for the disk, or computes at length, and must not hold up requests.
  public Thread startOnOwnThread(String name, Duration pause, Step step) {
    return Thread.ofPlatform().name(name).daemon().start(() -> run(name, pause, step));
  }

  /// A phrase for each chore whose last step has failed.
  public List<String> failures() {
    return failures.values().stream().sorted().distinct().toList();
  }

  private void run(String name, Duration pause, Step step) {
    Thread self = Thread.currentThread();
    try {
      while (true) {
        try {
          Next next = step.take();
          failures.remove(self);
          if (next == Next.DONE) {
            return;
          }
          Thread.sleep(pause);
          continue;
        } catch (CoreBusyException e) {
          LOG.debug("{} waits for the core: {}", name, e.toString());
        } catch (IOException | ExecutionException | RuntimeException | Error e) {
          String failure = "keeps failing at " + name + ": " + e;
          if (failures.put(self, failure) == null) {
            LOG.warn("This node has failed at {}, and tries again", name, e);
          }
        }
        Thread.sleep(pause.compareTo(LEAST_RETRY_TIME) > 0 ? pause : LEAST_RETRY_TIME);
      }
    } catch (InterruptedException _) {
      failures.remove(self);
      self.interrupt();
    }
  }
}
