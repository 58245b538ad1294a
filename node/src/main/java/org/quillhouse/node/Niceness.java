package org.quillhouse.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Lowers the priority of the work that no keystroke waits for: ZooKeeper, Helix, search, RocksDB's
/// compactions, the collector's concurrent work and the optimising compiler. When a node fails,
/// most of these wake on the survivors, just as those take over its laptops. See
/// journal/decisions/background-threads.md.
///
/// Linux has a nice value for each thread, and a new thread inherits its starter's. Elsewhere this
/// does nothing.
final class Niceness {
  private static final Logger LOG = LoggerFactory.getLogger(Niceness.class);

  /// Added to the process's own. It leaves such a thread a tenth of a full processor, and all of an
  /// idle one. With less, it would keep for too long a lock that the core needs.
  static final int LOWER_BY = 10;

  /// A third of a full processor. Until this compiler has done its work the core is several times
  /// slower, so with a tenth an overloaded node would stay overloaded. The quick compiler takes
  /// little, and keeps its priority.
  static final int COMPILER_LOWER_BY = 3;

  /// A node that catches up needs the processors now, and the compiler's gain comes later.
  private static final int COMPILER_HELD_MILLIS = 20_000;

  private static final String OPTIMISING_COMPILER = "C2 CompilerThre";

  /// How the names begin of the threads that others start, whenever they need them.
  private static final List<String> BACKGROUND = List.of("rocksdb:low", "search-", "G1 Conc");

  private static final int NAME_BYTES = 16;
  private static final int WATCH_MILLIS = 1_000;
  private static final Path THREADS = Path.of("/proc/self/task");
  private static final int PRIO_PROCESS = 0;
  private static final int CALLING_THREAD = 0;

  /// Linking takes tens of milliseconds, which the thread that starts a node must not spend.
  private static final class Libc {
    @SuppressWarnings("restricted")
    static final MethodHandle SET_PRIORITY =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("setpriority"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
  }

  private Niceness() {}

  /// Lowers the [#BACKGROUND] threads as they appear, until the thread that it returns is
  /// interrupted.
  static Thread watch() {
    return Thread.ofPlatform()
        .name("niceness")
        .daemon()
        .start(() -> {
          try {
            boolean mayRaise = mayRaise();
            for (long millis = 0; Files.isDirectory(THREADS); millis += WATCH_MILLIS) {
              lowerBackgroundThreads(mayRaise && millis < COMPILER_HELD_MILLIS);
              Thread.sleep(WATCH_MILLIS);
            }
          } catch (InterruptedException _) {
            // The watch is over.
          }
        });
  }

  /// Root may raise a priority again, and so may the systemd unit. Anybody else leaves the calling
  /// thread one step lower by asking.
  static boolean mayRaise() {
    return lower(CALLING_THREAD, 1) && lower(CALLING_THREAD, 0);
  }

  /// Runs `starter` on a new thread, so that the threads which it starts have a low priority too.
  static void startInBackground(Runnable starter) {
    Thread.ofPlatform()
        .name("background")
        .daemon()
        .start(() -> {
          lower(CALLING_THREAD, LOWER_BY);
          starter.run();
        });
  }

  static void lowerBackgroundThreads(boolean holdsCompilerBack) {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREADS)) {
      for (Path thread : threads) {
        String name = nameOf(thread);
        int id = Integer.parseInt(thread.getFileName().toString());
        if (name.startsWith(OPTIMISING_COMPILER)) {
          lower(id, holdsCompilerBack ? LOWER_BY : COMPILER_LOWER_BY);
        } else if (BACKGROUND.stream().anyMatch(name::startsWith)) {
          lower(id, LOWER_BY);
        }
      }
    } catch (IOException e) {
      LOG.debug("Background work keeps its priority", e);
    }
  }

  /// @param thread its folder under `/proc`
  static int niceOf(Path thread) throws IOException {
    String stat = Files.readString(thread.resolve("stat"));
    // It is the 19th field, and the second is a name in brackets.
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')')).split(" ", -1)[17]);
  }

  private static String nameOf(Path thread) {
    // Reading a whole file of unknown size takes 8 kB, which was 3% of a busy node's garbage.
    try (InputStream name = Files.newInputStream(thread.resolve("comm"))) {
      return new String(name.readNBytes(NAME_BYTES), StandardCharsets.US_ASCII);
    } catch (IOException _) {
      // The thread has just ended.
      return "";
    }
  }

  /// Sets the thread's nice value to so much above the process's, and says whether it could.
  private static boolean lower(int threadId, int by) {
    try {
      int nice = niceOf(Path.of("/proc/self")) + by;
      return (int) Libc.SET_PRIORITY.invokeExact(PRIO_PROCESS, threadId, nice) == 0;
    } catch (Throwable e) {
      LOG.debug("Background work keeps its priority", e);
      return false;
    }
  }
}
