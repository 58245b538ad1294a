package org.quillhouse.trials.bench.key;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import java.util.Collections;
import java.util.List;
import org.quillhouse.trials.bench.load.RivalSeating;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/// `quillhouse bench key`. The first two loads do the same work for each key, so the difference in
/// their time is what it costs to fetch a story and its typist from memory.
@Command(name = "key", description = "What a key costs the nodes' own code, with no I/O.")
public final class KeyBench implements Runnable {
  /// Homes stop following each other 20 s after a story's last open.
  private static final int WARM_UP_SECONDS = 25;

  private static final int SECONDS = 15;

  @Option(names = "--seed", description = "Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Spec CommandSpec spec;

  @Override
  public void run() {
    ((Logger) LoggerFactory.getLogger("org.quillhouse.sync")).setLevel(Level.WARN);
    print(
        "%-36s %8s %12s %17s %14s %19s"
            .formatted(
                "For each key, on all nodes",
                "CPU, µs",
                "Garbage, kB",
                "Messages to nodes",
                "Bytes to nodes",
                "Messages to laptops"));
    measure("60 typists, 3 nodes", 3, RivalSeating.audiences(60));
    measure("3,000 typists, 3 nodes", 3, RivalSeating.audiences(3_000));
    measure("10 crowds of 150 typists, 9 nodes", 9, Collections.nCopies(10, 150));
    print("Seed %d. Every key was acknowledged, and read back.".formatted(seed));
  }

  private void measure(String load, int nodes, List<Integer> audiences) {
    var scene = new TypingScene(nodes, audiences, seed);
    scene.type(WARM_UP_SECONDS);
    TypingScene.Cost cost = scene.type(SECONDS);
    scene.check();
    print(
        "%-36s %8.1f %12.2f %17.2f %14.0f %19.2f"
            .formatted(
                load,
                cost.cpuMicros(),
                cost.allocatedBytes() / 1e3,
                cost.messagesToNodes(),
                cost.bytesToNodes(),
                cost.messagesToLaptops()));
  }

  private void print(String line) {
    spec.commandLine().getOut().println(line);
    spec.commandLine().getOut().flush();
  }
}
