package org.quillhouse.trials.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// One `quillhouse laptops` process: requests go in, and replies come back as futures.
///
/// ```java
/// laptops.call("ana", "start", "token", token, "servers", cluster.urls());
/// laptops.call("ana", "open", "story", "budget");
/// long edit = laptops.call("ana", "type", "story", "budget", "text", "Hi").get("edit").asLong();
/// laptops.awaitSaved("ana", "budget", edit);
/// ```
///
/// Any thread may send. One reader thread calls the listener and completes the futures, in the
/// order of the process's output, so neither may block. Its stderr goes to `DIR.log`.
public final class LaptopsDriver implements AutoCloseable {
  private static final long TIMEOUT_SECONDS = 120;

  private record LaptopStory(String laptop, String story) {}

  private record Pending(CompletableFuture<JsonNode> reply, Consumer<JsonNode> inOrder) {}

  private final Process process;
  private final Writer input;
  private final Consumer<JsonNode> events;
  private final Thread reader;
  private final AtomicLong lastId = new AtomicLong();
  private final Map<Long, Pending> pending = new ConcurrentHashMap<>();
  private final Map<LaptopStory, Long> saved = new HashMap<>();
  private volatile @Nullable RuntimeException ended;

  /// Starts the process for a cluster, with the laptops' state in `dir`, and ignores events.
  public LaptopsDriver(ClusterDirectory cluster, Path dir) {
    this(dir, cluster.ca(), List.of(), _ -> {});
  }

  public LaptopsDriver(
      Path dir, @Nullable Path ca, List<String> jvmOptions, Consumer<JsonNode> events) {
    this(Launcher.checkout(), dir, ca, jvmOptions, events);
  }

  public LaptopsDriver(
      Path launcher,
      Path dir,
      @Nullable Path ca,
      List<String> jvmOptions,
      Consumer<JsonNode> events) {
    this(launcher, argumentsOfLaptops(ca), dir, jvmOptions, events);
  }

  /// Starts a process of light laptops, which only watch.
  public static LaptopsDriver ofWatchers(
      Path dir, List<String> jvmOptions, Consumer<JsonNode> events) {
    return new LaptopsDriver(
        Launcher.checkout(), List.of("faults", "watchers"), dir, jvmOptions, events);
  }

  private static List<String> argumentsOfLaptops(@Nullable Path ca) {
    return ca == null ? List.of("laptops") : List.of("laptops", "--ca", ca.toString());
  }

  private LaptopsDriver(
      Path launcher,
      List<String> command,
      Path dir,
      List<String> jvmOptions,
      Consumer<JsonNode> events) {
    this.events = events;
    var arguments = new ArrayList<>(command);
    arguments.addAll(List.of("--dir", dir.toString()));
    process =
        Launcher.start(
            Launcher.quillhouse(launcher, jvmOptions, arguments)
                .redirectError(Redirect.appendTo(Path.of(dir + ".log").toFile())));
    input = process.outputWriter(UTF_8);
    reader =
        Thread.ofPlatform().daemon().name("laptops " + dir.getFileName()).unstarted(this::read);
    reader.start();
  }

  /// A request, with its further fields as pairs of name and value.
  public static ObjectNode request(String laptop, String action, Object... fields) {
    ObjectNode request = JsonMapper.shared().createObjectNode();
    request.put("laptop", laptop).put("do", action);
    for (int i = 0; i < fields.length; i += 2) {
      request.set((String) fields[i], JsonMapper.shared().valueToTree(fields[i + 1]));
    }
    return request;
  }

  /// Sends a request and waits for its reply, which must not be an error.
  public JsonNode call(String laptop, String action, Object... fields) {
    JsonNode reply =
        send(laptop, action, fields).orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    if (reply.has("error")) {
      throw new IllegalStateException(laptop + " could not " + action + ": " + reply);
    }
    return reply;
  }

  /// The reply, error or not. The future fails only if the process ends first.
  public CompletableFuture<JsonNode> send(String laptop, String action, Object... fields) {
    return send(request(laptop, action, fields), _ -> {});
  }

  /// Also hands the reply to `inOrder` on the reader thread, before any later line is looked at.
  public CompletableFuture<JsonNode> send(ObjectNode request, Consumer<JsonNode> inOrder) {
    long id = lastId.incrementAndGet();
    var reply = new CompletableFuture<JsonNode>();
    pending.put(id, new Pending(reply, inOrder));
    String line = request.put("id", id) + "\n";
    try {
      synchronized (input) {
        input.write(line);
        input.flush();
      }
    } catch (IOException e) {
      reply.completeExceptionally(e);
    }
    RuntimeException end = ended;
    if (end != null) {
      reply.completeExceptionally(end);
    }
    return reply;
  }

  /// The highest edit that this process has reported saved, or 0.
  public long savedEdit(String laptop, String story) {
    synchronized (saved) {
      return saved.getOrDefault(new LaptopStory(laptop, story), 0L);
    }
  }

  public void awaitSaved(String laptop, String story, long edit) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
    synchronized (saved) {
      while (savedEdit(laptop, story) < edit) {
        if (ended != null || System.nanoTime() - deadlineNanos > 0) {
          throw new IllegalStateException(
              "%s's edit %d to %s is not saved".formatted(laptop, edit, story), ended);
        }
        saved.wait(100);
      }
    }
  }

  public Process process() {
    return process;
  }

  /// `kill -9`. Returns once all that the process had written has been handed on.
  public void kill() {
    Launcher.kill(process);
    try {
      reader.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /// Ends the input, which stops every laptop, and kills the process if it then lingers.
  @Override
  public void close() {
    try {
      input.close();
      process.waitFor(30, TimeUnit.SECONDS);
    } catch (IOException goneAlready) {
      // There is nothing left to stop gently.
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    kill();
  }

  private void read() {
    var end = new IllegalStateException("the laptops' process has ended");
    try (BufferedReader output = process.inputReader(UTF_8)) {
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        take(JsonMapper.shared().readTree(line));
      }
    } catch (IOException | RuntimeException e) {
      end.initCause(e);
    }
    ended = end;
    pending.values().forEach(request -> request.reply().completeExceptionally(end));
  }

  private void take(JsonNode line) {
    if (!line.has("event")) {
      Pending request = pending.get(line.path("id").asLong(0));
      if (request != null) {
        request.inOrder().accept(line);
        pending.remove(line.path("id").asLong(0));
        request.reply().complete(line);
      }
      return;
    }
    events.accept(line);
    if (line.path("event").asString().equals("saved")) {
      var key = new LaptopStory(line.path("laptop").asString(), line.path("story").asString());
      synchronized (saved) {
        saved.merge(key, line.path("edit").asLong(), Math::max);
        saved.notifyAll();
      }
    }
  }
}
