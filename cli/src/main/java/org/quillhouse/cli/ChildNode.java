package org.quillhouse.cli;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.quillhouse.node.config.ClusterFile;

/// A node that `up` runs: its process, `DIR/NAME.pid` and `DIR/NAME.log`.
record ChildNode(ClusterFile.Entry entry, Process process, Path pidFile, Path log) {
  private static final int LOG_TAIL_BYTES = 4096;

  /// Starts a JVM like this one. The launcher gives `up` a node's options, and going through it
  /// again could build other code for some of the nodes.
  static ChildNode start(ClusterFile.Entry entry, Path dir) throws IOException {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(
        List.of(Quillhouse.class.getName(), "node", entry.config(), NodeCommand.STOP_WITH_STDIN));
    Path log = dir.resolve(entry.name() + ".log");
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log.toFile()))
            .start();
    Path pidFile = dir.resolve(entry.name() + ".pid");
    Files.writeString(pidFile, process.pid() + "\n");
    return new ChildNode(entry, process, pidFile, log);
  }

  /// Why it stopped: the error on its log's last line, or else its exit status.
  String exitReason() throws IOException {
    try (var in = Files.newInputStream(log)) {
      in.skipNBytes(Math.max(0, Files.size(log) - LOG_TAIL_BYTES));
      String last =
          new String(in.readAllBytes(), StandardCharsets.UTF_8).lines().reduce("", (_, b) -> b);
      return last.startsWith(Quillhouse.PREFIX)
          ? last.substring(Quillhouse.PREFIX.length())
          : "status " + process.exitValue() + "; see " + log;
    }
  }
}
