package org.quillhouse.cli.scripts;

import java.io.Console;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.quillhouse.node.config.SetupException;

/// Does one job for each of many stories, several at once, with a progress bar on stderr. Used
/// once.
final class EachStory {
  /// Enough to share fsyncs. More would mostly queue on the nodes, where keys wait behind them.
  private static final int AT_ONCE = 16;

  private static final int BAR_WIDTH = 30;

  interface Job {
    /// @throws StoryRefused if this story fails, and the others may not
    /// @throws SetupException if no other should be tried
    void run(String name) throws IOException, InterruptedException, StoryRefused;
  }

  static final class StoryRefused extends Exception {
    private static final long serialVersionUID = 1;

    StoryRefused(String reason) {
      super(reason);
    }
  }

  private final boolean isTerminal = isTerminal();
  private final AtomicInteger begun = new AtomicInteger();
  private final AtomicInteger ended = new AtomicInteger();
  private final AtomicInteger failed = new AtomicInteger();

  /// Names each that fails, and returns how many did.
  int run(List<String> names, Job job) throws InterruptedException {
    Callable<Boolean> worker = () -> work(names, job);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Boolean> each :
          Collections.nCopies(AT_ONCE, worker).stream().map(threads::submit).toList()) {
        await(each, names.size());
      }
    } finally {
      say("");
    }
    return failed.get();
  }

  private boolean work(List<String> names, Job job) throws InterruptedException {
    try {
      for (int next = begun.getAndIncrement();
          next < names.size();
          next = begun.getAndIncrement()) {
        try {
          job.run(names.get(next));
        } catch (StoryRefused | IOException e) {
          failed.incrementAndGet();
          say(names.get(next) + ": " + (e instanceof StoryRefused ? e.getMessage() : e) + "\n");
        }
        ended.incrementAndGet();
      }
      return true;
    } finally {
      begun.set(names.size());
    }
  }

  private void await(Future<Boolean> worker, int all) throws InterruptedException {
    while (true) {
      try {
        worker.get(isTerminal ? 200 : 3_000, TimeUnit.MILLISECONDS);
        return;
      } catch (TimeoutException _) {
        int done = ended.get();
        int full = (int) ((long) BAR_WIDTH * done / Math.max(1, all));
        String bar = "#".repeat(full) + "-".repeat(BAR_WIDTH - full);
        say("[" + bar + "] " + done + " of " + all + (isTerminal ? "" : "\n"));
      } catch (ExecutionException e) {
        throw e.getCause() instanceof SetupException fatal ? fatal : new IllegalStateException(e);
      }
    }
  }

  /// On a terminal it takes the bar's place.
  private void say(String words) {
    System.err.print((isTerminal ? "\r\u001b[K" : "") + words);
    System.err.flush();
  }

  @SuppressWarnings("SystemConsoleNull")
  private static boolean isTerminal() {
    Console console = System.console();
    return console != null && console.isTerminal();
  }
}
