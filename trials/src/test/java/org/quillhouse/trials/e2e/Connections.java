package org.quillhouse.trials.e2e;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;

/// The TCP connections of a test's own processes, as Linux lists them.
final class Connections {
  private static final String ESTABLISHED = "01";

  private record Ends(String local, String remote) {}

  private Connections() {}

  /// How many from `caller` are open that `server` has accepted on `port`.
  static long accepted(Process server, int port, Process caller) {
    try {
      Set<Ends> callers = of(caller);
      return of(server).stream()
          .filter(it -> it.local.endsWith(":%04X".formatted(port)))
          .filter(it -> callers.contains(new Ends(/* local= */ it.remote, /* remote= */ it.local)))
          .count();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Set<Ends> of(Process process) throws IOException {
    Path proc = Path.of("/proc", "" + process.pid());
    var files = new HashSet<String>();
    try (var descriptors = Files.newDirectoryStream(proc.resolve("fd"))) {
      for (Path descriptor : descriptors) {
        try {
          files.add(Files.readSymbolicLink(descriptor).toString());
        } catch (NoSuchFileException _) {
          // It has just been closed.
        }
      }
    }
    var ends = new HashSet<Ends>();
    try (var tables = Files.newDirectoryStream(proc.resolve("net"), "{tcp,tcp6}")) {
      for (Path table : tables) {
        for (String line : Files.readAllLines(table)) {
          String[] columns = line.strip().split(" +", -1);
          if (columns[3].equals(ESTABLISHED) && files.contains("socket:[" + columns[9] + "]")) {
            ends.add(new Ends(columns[1], columns[2]));
          }
        }
      }
    }
    return ends;
  }
}
