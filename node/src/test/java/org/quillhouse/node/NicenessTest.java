package org.quillhouse.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
final class NicenessTest {
  @Test
  void searchAndTheOptimisingCompilerGiveWayOnceAndTheKeystrokesThreadsDoNot() throws Exception {
    try (var compiler = thread("C2 CompilerThread9");
        var lists = thread("search-list");
        var core = thread("core-1-1");
        var disk = thread("disk-write-1")) {
      int usual = niceOf(core);
      for (ExecutorService thread : new ExecutorService[] {compiler, lists, disk}) {
        assertThat(niceOf(thread)).isEqualTo(usual);
      }

      Niceness.lowerBackgroundThreads(/* holdsCompilerBack= */ false);
      Niceness.lowerBackgroundThreads(/* holdsCompilerBack= */ false);

      assertThat(niceOf(compiler)).isEqualTo(Math.min(19, usual + Niceness.COMPILER_LOWER_BY));
      assertThat(niceOf(lists)).isEqualTo(lowered(usual));
      assertThat(niceOf(core)).isEqualTo(usual);
      assertThat(niceOf(disk)).isEqualTo(usual);
    }
  }

  @Test
  void theOptimisingCompilerIsHeldBackAndThenResumedWhereAPriorityMayBeRaised() throws Exception {
    try (var compiler = thread("C2 CompilerThread9");
        var asker = thread("asker")) {
      assumeTrue(asker.submit(Niceness::mayRaise).get(), "this process may not raise a priority");
      int usual = niceOf(compiler);

      Niceness.lowerBackgroundThreads(/* holdsCompilerBack= */ true);
      assertThat(niceOf(compiler)).isEqualTo(lowered(usual));

      Niceness.lowerBackgroundThreads(/* holdsCompilerBack= */ false);
      assertThat(niceOf(compiler)).isEqualTo(Math.min(19, usual + Niceness.COMPILER_LOWER_BY));
    }
  }

  @Test
  void whatIsStartedInTheBackgroundHasALowPriorityWithNoOption() throws Exception {
    var started = new CompletableFuture<ExecutorService>();

    Niceness.startInBackground(() -> {
      ExecutorService zooKeeper = thread("zookeeper");
      zooKeeper.execute(() -> started.complete(zooKeeper));
    });

    try (var zooKeeper = started.get()) {
      assertThat(niceOf(zooKeeper)).isEqualTo(lowered(Niceness.niceOf(Path.of("/proc/self"))));
    }
  }

  private static int lowered(int usual) {
    return Math.min(19, usual + Niceness.LOWER_BY);
  }

  private static ExecutorService thread(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory());
  }

  private static int niceOf(ExecutorService thread)
      throws InterruptedException, ExecutionException {
    return thread.submit(() -> Niceness.niceOf(Path.of("/proc/thread-self"))).get();
  }
}
