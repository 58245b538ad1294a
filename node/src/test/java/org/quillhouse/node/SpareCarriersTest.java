package org.quillhouse.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

final class SpareCarriersTest {
  @Test
  void requestsGoOnThoughAClassThatIsBeingInitialisedHoldsEveryCarrier()
      throws IOException, InterruptedException {
    Process scene =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djdk.virtualThreadScheduler.parallelism=2",
                "-cp",
                System.getProperty("java.class.path"),
                PinnedScene.class.getName())
            .start();

    assertThat(scene.inputReader().readAllLines()).containsExactly("alone: false", "watched: true");
    assertThat(scene.waitFor()).isZero();
  }

  /// Has a JVM to itself, since the number of carriers is the whole JVM's.
  static final class PinnedScene {
    private static final Semaphore MOUNTED = new Semaphore(0);
    private static final Semaphore LOCK = new Semaphore(0);

    private static final class SlowToInitialise {
      static {
        LOCK.acquireUninterruptibly();
      }

      static void use() {}
    }

    static void main() throws InterruptedException {
      for (int i = 0; i < 2; i++) {
        Thread.startVirtualThread(() -> {
          MOUNTED.release();
          SlowToInitialise.use();
        });
      }
      MOUNTED.acquire(2);
      Thread owner = Thread.startVirtualThread(LOCK::release);
      System.out.println("alone: " + owner.join(Duration.ofSeconds(1)));
      SpareCarriers.start();
      System.out.println("watched: " + owner.join(Duration.ofMinutes(1)));
    }
  }
}
