package org.quillhouse.trials.bench.text;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.quillhouse.node.config.Json;
import org.quillhouse.text.Replica;

/// How long a [BenchCase] takes in a JVM of its own, with the answer checked after every run.
///
/// @param coldMillis the first run
/// @param warmMillis the runs after warming up, in ascending order
/// @param retainedBytes the heap that the resulting replica keeps
record CaseTiming(double coldMillis, List<Double> warmMillis, long retainedBytes) {
  private static final int WARM_UP_RUNS = 10;

  /// A heap that has settled within the warm-up: touching new memory costs more than these cases.
  private static final List<String> HEAP = List.of("-Xms512m", "-Xmn128m");

  static CaseTiming measure(BenchCase benchCase, int runs)
      throws IOException, InterruptedException {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(HEAP);
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(CaseTiming.class.getName(), Integer.toString(runs)));
    Process child =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    try (var out = new ObjectOutputStream(new BufferedOutputStream(child.getOutputStream()))) {
      out.writeObject(benchCase);
    }
    byte[] answer = child.getInputStream().readAllBytes();
    if (child.waitFor() != 0) {
      throw new IOException("a case failed in its own JVM");
    }
    return Json.MAPPER.readValue(answer, CaseTiming.class);
  }

  /// The new JVM: reads a case from stdin, and writes its timing to stdout.
  public static void main(String[] args) throws IOException, ClassNotFoundException {
    var benchCase =
        (BenchCase) new ObjectInputStream(new BufferedInputStream(System.in)).readObject();
    double cold = runMillis(benchCase);
    for (int run = 0; run < WARM_UP_RUNS; run++) {
      runMillis(benchCase);
    }
    var warm = new ArrayList<Double>();
    while (warm.size() < Integer.parseInt(args[0])) {
      warm.add(runMillis(benchCase));
    }
    var timing = new CaseTiming(cold, warm.stream().sorted().toList(), retainedBytes(benchCase));
    System.out.println(Json.MAPPER.writeValueAsString(timing));
  }

  double medianMillis() {
    return warmMillis.get(warmMillis.size() / 2);
  }

  private static double runMillis(BenchCase benchCase) {
    Supplier<BenchCase.Outcome> timed = benchCase.prepare();
    // What preparing left behind is not this run's to collect.
    ManagementFactory.getMemoryMXBean().gc();
    long startNanos = System.nanoTime();
    BenchCase.Outcome outcome = timed.get();
    double millis = (System.nanoTime() - startNanos) / 1e6;
    if (!benchCase.textOf(outcome).equals(benchCase.expectedText())) {
      throw new IllegalStateException("the text is wrong");
    }
    return millis;
  }

  private static long retainedBytes(BenchCase benchCase) {
    long before = heapBytes();
    Replica replica = benchCase.prepare().get().replica();
    try {
      return heapBytes() - before;
    } finally {
      Reference.reachabilityFence(replica);
      Reference.reachabilityFence(benchCase);
    }
  }

  private static long heapBytes() {
    var memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }
}
