package org.quillhouse.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.quillhouse.node.Server;
import org.quillhouse.node.config.NodeConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "node", description = "Runs one node in the foreground.")
final class NodeCommand implements Callable<Integer> {
  static final String STOP_WITH_STDIN = "--stop-with-stdin";

  @Parameters(paramLabel = "CONFIG", description = "The node's node.json.")
  Path config;

  /// For `up`, whose nodes must not outlive it even if it is killed outright. It is off because a
  /// service has no input, and would stop at once. Turn it on only from a parent that holds the
  /// pipe open. There is no gain to measure, and no journal entry.
  @Option(names = STOP_WITH_STDIN, hidden = true)
  boolean stopWithStdin;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Server.start(NodeConfig.read(config));
    if (stopWithStdin) {
      System.in.transferTo(OutputStream.nullOutputStream());
    } else {
      Thread.currentThread().join();
    }
    return 0;
  }
}
