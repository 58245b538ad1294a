package org.quillhouse.trials;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LaptopsDriver;

/// The load during [AotTraining]: 40 laptops that type as fast as their keys are saved. In a few
/// seconds a node has run the path of a keystroke often enough to compile it.
final class TrainingLoad {
  private static final int TYPISTS = 40;
  private static final int BUSY_STORIES = 4;
  private static final int QUIET_STORIES = 400;
  private static final int BURST_KEYS = 12;

  private final ClusterDirectory cluster;
  private final LaptopsDriver laptops;

  TrainingLoad(ClusterDirectory cluster, LaptopsDriver laptops) {
    this.cluster = cluster;
    this.laptops = laptops;
  }

  /// Types for `time`. Half of the laptops connect to the first of `nodes`, and the rest to all.
  void work(List<Node> nodes, Duration time) throws InterruptedException, ExecutionException {
    long untilNanos = System.nanoTime() + time.toNanos();
    typeWhile(() -> System.nanoTime() - untilNanos < 0, nodes, /* only= */ true);
  }

  /// The same until `outages` ends, with laptops that keep a standby and may move.
  void workThrough(List<Node> nodes, Callable<?> outages)
      throws InterruptedException, ExecutionException {
    var task = new FutureTask<>(outages);
    Thread.startVirtualThread(task);
    typeWhile(() -> !task.isDone(), nodes, /* only= */ false);
    task.get();
  }

  private void typeWhile(BooleanSupplier goesOn, List<Node> nodes, boolean only)
      throws InterruptedException, ExecutionException {
    var typists = new ArrayList<Callable<Boolean>>();
    for (int i = 0; i < TYPISTS; i++) {
      int number = i;
      Node node = nodes.get(i < TYPISTS / 2 ? 0 : i % nodes.size());
      typists.add(() -> type(goesOn, number, node, only));
    }
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Boolean> typist : threads.invokeAll(typists)) {
        typist.get();
      }
    }
  }

  private boolean type(BooleanSupplier goesOn, int number, Node node, boolean only)
      throws InterruptedException {
    var random = new SplittableRandom(number);
    String user = "extra-" + number;
    String token = cluster.token(user, "reporter");
    laptops.call(user, "start", "token", token, "servers", List.of(node.url()), "only", only);
    while (goesOn.getAsBoolean()) {
      boolean busy = number % 3 == 0;
      String story =
          busy ? "busy-" + random.nextInt(BUSY_STORIES) : "quiet-" + random.nextInt(QUIET_STORIES);
      int length = laptops.call(user, "open", "story", story).get("length").asInt();
      // A safe bound on positions: others may delete meanwhile, but only what they have just typed.
      int positionBound = length / 2 + 1;
      for (int bursts = busy ? 12 : 3; bursts > 0; bursts--) {
        typeBurst(user, story, random.nextInt(positionBound), random);
      }
      if (!busy) {
        laptops.call(user, "close", "story", story);
      }
    }
    laptops.call(user, "stop");
    return true;
  }

  private void typeBurst(String user, String story, int at, RandomGenerator random)
      throws InterruptedException {
    laptops.call(user, "caret", "story", story, "at", at);
    for (int key = 1; key <= BURST_KEYS; key++) {
      String letter = Character.toString('a' + random.nextInt(26));
      var reply =
          key < BURST_KEYS
              ? laptops.call(user, "type", "story", story, "text", letter)
              : laptops.call(user, "backspace", "story", story, "count", 1);
      laptops.awaitSaved(user, story, reply.get("edit").asLong());
    }
  }
}
