package org.quillhouse.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Lowers the priority of the work that no keystroke waits for: ZooKeeper, Helix, the search index
/// and the JVM's compilers. When a node fails, these all wake on the survivors, just as those take
/// over its laptops.
///
/// Linux has a nice value for each thread, and a new thread inherits its starter's.
final class Niceness {
  private static final Logger LOG = LoggerFactory.getLogger(Niceness.class);

  /// `-Dquillhouse.nice=10` cut the hot story's worst wait after a node's kill from 433 ms to 237,
  /// and from 552 ms to 247, in one run each. It is off by default because other programs could
  /// starve the lowered threads. Turn it on where a machine runs nothing but nodes, as the systemd
  /// unit does. See journal/decisions/failover-costs.md.
  private static final int NICE = Integer.getInteger("quillhouse.nice", 0);

  /// On a node with one processor, the collector's marking would take half of it for most of a
  /// second. This leaves it a tenth, and all that is idle.
  private static final int MARKING_NICE = 10;

  private static final int LOWEST_NICE = 19;
  private static final String OPTIMISING_COMPILER = "C2 CompilerThre";
  private static final int PRIO_PROCESS = 0;
  private static final int CALLING_THREAD = 0;

  private Niceness() {}

  /// Runs `starter` on a new thread, so that the threads which it starts have a low priority too.
  static void startInBackground(Runnable starter) {
    Thread.ofPlatform()
        .name("background")
        .daemon()
        .start(() -> {
          if (NICE > 0) {
            setNice("CompilerThre", NICE, /* withCaller= */ true);
          }
          if (Runtime.getRuntime().availableProcessors() == 1) {
            setNice("G1 Conc", MARKING_NICE, /* withCaller= */ false);
          }
          starter.run();
        });
  }

  /// Gives the optimising compiler the lowest priority, and returns what ends that. While a node
  /// catches up, it would take as much of the processors as the core does, for a gain that comes
  /// later. It does nothing unless this process may raise a priority again, as root may, and the
  /// systemd unit. Call it on a thread that is about to end, which it uses to find that out.
  static Runnable holdBackOptimisingCompiler() {
    try {
      int usual = niceOf(Path.of("/proc/thread-self"));
      if (setNice(CALLING_THREAD, usual + 1) && setNice(CALLING_THREAD, usual)) {
        setNice(OPTIMISING_COMPILER, LOWEST_NICE, /* withCaller= */ false);
        return () -> setNice(OPTIMISING_COMPILER, NICE > 0 ? NICE : usual, /* withCaller= */ false);
      }
    } catch (Throwable e) {
      LOG.debug("The compiler keeps its priority", e);
    }
    return () -> {};
  }

  /// @param thread its folder under `/proc`
  static int niceOf(Path thread) throws IOException {
    String stat = Files.readString(thread.resolve("stat"));
    // It is the 19th field, and the second is a name in brackets.
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')')).split(" ", -1)[17]);
  }

  private static void setNice(String name, int nice, boolean withCaller) {
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      if (withCaller) {
        setNice(CALLING_THREAD, nice);
      }
      for (Path thread : threads.filter(it -> isNamed(it, name)).toList()) {
        setNice(Integer.parseInt(thread.getFileName().toString()), nice);
      }
    } catch (Throwable e) {
      LOG.warn("Background work keeps its priority: {}", e.toString());
    }
  }

  private static boolean isNamed(Path thread, String name) {
    try {
      return Files.readString(thread.resolve("comm")).contains(name);
    } catch (IOException _) {
      // The thread has just ended.
      return false;
    }
  }

  @SuppressWarnings("restricted")
  private static boolean setNice(int threadId, int nice) throws Throwable {
    Linker linker = Linker.nativeLinker();
    return (int)
            linker
                .downcallHandle(
                    linker.defaultLookup().findOrThrow("setpriority"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT))
                .invoke(PRIO_PROCESS, threadId, nice)
        == 0;
  }
}
