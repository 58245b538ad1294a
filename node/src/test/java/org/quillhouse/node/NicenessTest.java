package org.quillhouse.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

final class NicenessTest {
  /// A compiler that stayed at the lowest priority would leave a busy node slow for good.
  @Test
  void theCompilerIsHeldBackOnlyWhereItCanBeResumed() throws Exception {
    try (var compiler = thread("C2 CompilerThread9");
        var starter = thread("starter")) {
      int usual = niceOf(compiler);

      Runnable resume = starter.submit(Niceness::holdBackOptimisingCompiler).get();
      int heldBack = niceOf(compiler);
      resume.run();

      boolean mayRaisePriorities = niceOf(starter) == usual;
      assertThat(heldBack).isEqualTo(mayRaisePriorities ? 19 : usual);
      assertThat(niceOf(compiler)).isEqualTo(usual);
    }
  }

  private static ExecutorService thread(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory());
  }

  private static int niceOf(ExecutorService thread)
      throws InterruptedException, ExecutionException {
    return thread.submit(() -> Niceness.niceOf(Path.of("/proc/thread-self"))).get();
  }
}
