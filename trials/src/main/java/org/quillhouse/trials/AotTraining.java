package org.quillhouse.trials;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LaptopsDriver;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/// Makes the JVM's ahead-of-time (AOT) cache for nodes, as the last step of a build.
///
/// A node that restarts has five seconds to match the others, and would spend most of them loading
/// classes. So this starts one node late, in a cluster on loopback that already has edits, while
/// its JVM records which classes it loads. Then [TrainingLoad] types, in calm and through a
/// failure, so that later JVMs know which methods to compile at once. The cache holds classes and
/// profiles, and no data of that cluster.
@Command(name = "rehearse", hidden = true)
final class AotTraining implements Callable<Integer> {
  private static final List<String> STORIES =
      IntStream.range(0, 20).mapToObj(i -> "story-" + i).toList();

  @Parameters(index = "0", paramLabel = "LAUNCHER", description = "Of the nodes that will use it.")
  private Path launcher;

  @Parameters(index = "1", paramLabel = "CACHE")
  private Path cache;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    // A training run that hangs must not hang the build.
    CompletableFuture.delayedExecutor(5, TimeUnit.MINUTES).execute(() -> System.exit(1));
    // In the temporary folder, because JVM options are split at spaces, and the repository's path
    // may have some.
    Path recording = Path.of(System.getProperty("java.io.tmpdir"), UUID.randomUUID() + ".aot");
    List<String> recordingWrapper =
        List.of("env", "QUILLHOUSE_JAVA_OPTS=-XX:AOTCacheOutput=" + recording);
    var options =
        LocalCluster.of(4)
            .tls()
            .launcher(_ -> launcher)
            .jvmOptions(Launcher.QUICK_START)
            .wrapper(node -> node.name().equals("n1") ? recordingWrapper : List.of());
    try (var cluster = options.init()) {
      Node returning = cluster.node("n1");
      List<Node> others = cluster.nodes().subList(1, 4);
      others.forEach(cluster::start);
      try (var laptops =
          new LaptopsDriver(
              cluster.dir().resolve("laptops"),
              cluster.ca(),
              List.of(Launcher.QUICK_START),
              _ -> {})) {
        others.forEach(cluster::awaitReady);
        write(cluster, laptops, "ana", others.getFirst());
        var trainingLoad = new TrainingLoad(cluster, laptops);
        trainingLoad.work(others, Duration.ofSeconds(3));
        cluster.start(returning);
        cluster.awaitReady(returning);
        write(cluster, laptops, "ben", returning);
        write(cluster, laptops, "cy", returning);
        trainingLoad.work(cluster.nodes(), Duration.ofSeconds(12));
        trainingLoad.workThrough(cluster.nodes(), () -> failAndReturn(cluster, cluster.node("n2")));
        TrainingBacklogs.save(cluster);
        new TrainingRequests(cluster, returning).send();
        for (String story : STORIES) {
          cluster.text(returning, story);
          cluster.localText(returning, story);
          cluster.homes(story);
        }
        cluster.get(returning, "/api/stories?q=verdict").join();
        while (cluster.isRunning(returning) && cluster.metric(returning, "quillhouse_joined") < 1) {
          Thread.sleep(100);
        }
      }
      cluster.kill(others);
      cluster.stop(returning);
    }
    Path draft = cache.resolveSibling(cache.getFileName() + ".draft");
    Files.move(recording, draft, StandardCopyOption.REPLACE_EXISTING);
    Files.move(draft, cache, StandardCopyOption.ATOMIC_MOVE);
    return 0;
  }

  /// Code that has only ever seen calm is thrown away at the first failure, and compiled again just
  /// when the node has most to do. So the profiles must have seen one.
  private static boolean failAndReturn(LocalCluster cluster, Node node)
      throws InterruptedException {
    // Laptops dial their standbys within a second and a half.
    Thread.sleep(2_000);
    cluster.pause(node);
    Thread.sleep(500);
    cluster.resume(node);
    Thread.sleep(1_000);
    cluster.kill(node);
    Thread.sleep(2_000);
    cluster.start(node);
    cluster.awaitReady(node);
    return true;
  }

  private static void write(LocalCluster cluster, LaptopsDriver laptops, String user, Node node)
      throws InterruptedException {
    String token = cluster.token(user, "reporter");
    laptops.call(user, "start", "token", token, "servers", List.of(node.url()), "only", true);
    for (String story : STORIES) {
      laptops.call(user, "open", "story", story);
      // Long enough, in the first story, to be compressed and kept as a snapshot.
      int words = story.equals(STORIES.getFirst()) ? 20_000 : 2;
      laptops.call(user, "type", "story", story, "text", "verdict ".repeat(words));
      laptops.call(user, "backspace", "story", story, "count", 1);
      long edit = laptops.call(user, "type", "story", story, "text", ".").get("edit").asLong();
      laptops.awaitSaved(user, story, edit);
    }
  }
}
