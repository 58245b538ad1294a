package org.quillhouse.trials.faults.watchers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.quillhouse.laptop.LaptopOptions;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.trials.bench.light.LightLaptop;
import org.quillhouse.trials.bench.light.LightPool;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// Answers those requests of `quillhouse laptops` that a fault run sends to somebody who only
/// watches. All its laptops share one thread. Once any has been sent something wrong, every reply
/// is an error.
@Command(name = "watchers", hidden = true)
public final class WatchersCommand implements Callable<Integer> {
  @Option(names = "--dir", required = true)
  private Path dir;

  private final Map<String, LightLaptop> laptops = new HashMap<>();
  private final Map<String, Watcher> watchers = new HashMap<>();
  private final Map<String, SharedReplica> replicas = new HashMap<>();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Files.createDirectories(dir);
    try (var pool = new LightPool(1, false);
        var lines = new BufferedReader(new InputStreamReader(System.in, UTF_8))) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        JsonNode request = JsonMapper.shared().readTree(line);
        ObjectNode reply = JsonMapper.shared().createObjectNode().set("id", request.get("id"));
        pool.failure().ifPresent(failure -> reply.put("error", failure.toString()));
        LightLaptop laptop =
            laptops.computeIfAbsent(
                request.get("laptop").asString(), it -> start(pool, it, request));
        laptop
            .thread()
            .submit(() -> {
              answer(laptop, request, reply);
              return reply;
            })
            .get();
      }
    }
    return 0;
  }

  private static LightLaptop start(LightPool pool, String name, JsonNode request) {
    var options =
        new LaptopOptions(
            request.get("token").asString(),
            request.get("servers").valueStream().map(JsonNode::asString).toList(),
            request.path("only").asBoolean(false),
            false);
    var listener =
        new LaptopListener() {
          @Override
          public void onRefused(String story, boolean retryable, String reason) {
            System.out.println(
                JsonMapper.shared()
                    .createObjectNode()
                    .put("event", "refused")
                    .put("laptop", name)
                    .put("story", story)
                    .put("retryable", retryable)
                    .put("reason", reason));
          }
        };
    return pool.start(name, options, new SplittableRandom(), listener).join();
  }

  private void answer(LightLaptop laptop, JsonNode request, ObjectNode reply) throws IOException {
    String name = request.get("laptop").asString();
    switch (request.get("do").asString()) {
      case "start" -> {}
      case "offline" -> laptop.stop();
      case "online" -> laptop.resume();
      case "open" -> {
        String story = request.get("story").asString();
        var watcher = new Watcher(laptop, story, replicaOf(story));
        watchers.put(name, watcher);
        watcher.opened().thenRun(() -> System.out.println(reply));
        return;
      }
      case "digest" -> {
        Watcher watcher = requireNonNull(watchers.get(name));
        reply.put("sha256", watcher.sha256());
        reply.put("unchangedSince", watcher.unchangedSince().toString());
      }
      default -> reply.put("error", "a light laptop only watches");
    }
    System.out.println(reply);
  }

  private SharedReplica replicaOf(String story) throws IOException {
    if (!replicas.containsKey(story)) {
      replicas.put(story, new SharedReplica(dir.resolve(story)));
    }
    return replicas.get(story);
  }
}
