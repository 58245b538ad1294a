package org.quillhouse.cli.laptops;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.LaptopOptions;
import org.quillhouse.laptop.LaptopPool;
import org.quillhouse.laptop.Story;
import org.quillhouse.sync.laptop.LaptopListener;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/// One named laptop, through all its starts and stops: what each request does to it, and the events
/// that it prints. Its [RequestQueue] calls it, one request at a time.
final class HostedLaptop implements LaptopListener {
  private static final Set<String> EDITS = Set.of("type", "delete", "backspace", "field", "format");

  private final String name;
  private final Path folder;
  private final LaptopPool pool;
  private final JsonLineWriter output;
  private final Map<String, Story> stories = new HashMap<>();
  private final Map<String, ChangePrinter> watched = new HashMap<>();
  private final Map<String, TextDigest> digests = new HashMap<>();
  private volatile @Nullable Laptop laptop;

  HostedLaptop(String name, Path folder, LaptopPool pool, JsonLineWriter output) {
    this.name = name;
    this.folder = folder;
    this.pool = pool;
    this.output = output;
  }

  static boolean isEdit(JsonRequest request) {
    return EDITS.contains(request.json().path("do").stringValue(""));
  }

  static boolean isOpen(JsonRequest request) {
    return request.json().path("do").stringValue("").equals("open");
  }

  /// Null unless it is running.
  @Nullable Laptop laptop() {
    return laptop;
  }

  CompletableFuture<ObjectNode> carryOut(JsonRequest request) {
    return switch (request.string("do")) {
      case "start" -> start(request);
      case "open" -> open(request);
      case "stop" -> stop(request);
      case "type" -> completedFuture(StoryRequests.type(story(request), request));
      case "delete" -> completedFuture(StoryRequests.delete(story(request), request));
      case "backspace" -> completedFuture(StoryRequests.backspace(story(request), request));
      case "field" -> completedFuture(StoryRequests.field(story(request), request));
      case "format" -> completedFuture(StoryRequests.format(story(request), request));
      case "html" -> completedFuture(request.reply().put("html", story(request).html()));
      case "caret" -> completedFuture(StoryRequests.caret(story(request), request));
      case "text" -> completedFuture(StoryRequests.text(story(request), request));
      case "digest" -> completedFuture(digest(story(request), request));
      case "close" -> replyAfter(request, () -> close(story(request)));
      case "offline" -> replyAfter(request, running()::offline);
      case "online" -> replyAfter(request, running()::online);
      case "renew" -> replyAfter(request, () -> running().renew(request.string("token")));
      default ->
          throw new IllegalArgumentException(
              "\"do\" must be start, open, close, type, delete, backspace, field, format, caret,"
                  + " text, html, digest, offline, online, renew or stop");
    };
  }

  @Override
  public void onSaved(String story, long edit) {
    output.print(event("saved").put("story", story).put("edit", edit));
  }

  @Override
  public void onRefused(String story, boolean retryable, String reason) {
    output.print(
        event("refused").put("story", story).put("retryable", retryable).put("reason", reason));
  }

  @Override
  public void onDelayed(String story, String reason) {
    output.print(event("delayed").put("story", story).put("reason", reason));
  }

  @Override
  public void onDamaged(String story, String file) {
    output.print(event("damaged").put("story", story).put("file", file));
  }

  @Override
  public void onLink(@Nullable String node) {
    output.print(event("link").put("node", node));
  }

  @Override
  public void onDiskFailure(String reason) {
    output.print(event("failed").put("reason", reason));
  }

  private CompletableFuture<ObjectNode> start(JsonRequest request) {
    if (laptop != null) {
      throw new IllegalArgumentException("the laptop has already started");
    }
    var options =
        new LaptopOptions(
            request.string("token"),
            request.strings("servers"),
            request.flag("only"),
            request.flag("offline"));
    return pool.start(folder, options, this)
        .thenApply(started -> {
          laptop = started;
          return request.reply();
        });
  }

  private CompletableFuture<ObjectNode> open(JsonRequest request) {
    String id = request.string("story");
    // A denial closes the story and drops its watchers, so each open hands the printer over again.
    ChangePrinter printer =
        watched.containsKey(id) || !request.flag("watch")
            ? watched.get(id)
            : new ChangePrinter(output, running().thread(), event("changed").put("story", id));
    return running()
        .open(id, printer)
        .thenApply(story -> {
          if (printer != null) {
            watched.put(id, printer);
          }
          Story earlier = stories.put(id, story);
          if (earlier != null) {
            earlier.close();
          }
          return request.reply().put("length", story.length());
        });
  }

  private ObjectNode digest(Story story, JsonRequest request) {
    TextDigest digest = TextDigest.of(story, digests.get(story.id()));
    digests.put(story.id(), digest);
    ObjectNode reply =
        request
            .reply()
            .put("length", story.length())
            .put("sha256", digest.sha256())
            .put("unsaved", story.unsaved());
    return request.flag("since")
        ? reply.put("unchangedSince", story.unchangedSince().toString())
        : reply;
  }

  private void close(Story story) {
    digests.remove(story.id());
    stories.remove(story.id());
    watched.remove(story.id());
    story.close();
  }

  private CompletableFuture<ObjectNode> stop(JsonRequest request) {
    return running()
        .stop()
        .thenApply(_ -> {
          stories.clear();
          watched.clear();
          digests.clear();
          laptop = null;
          return request.reply();
        });
  }

  private Laptop running() {
    Laptop running = laptop;
    if (running == null) {
      throw new IllegalArgumentException("the laptop has not started");
    }
    return running;
  }

  private Story story(JsonRequest request) {
    running();
    Story story = stories.get(request.string("story"));
    if (story == null) {
      throw new IllegalArgumentException("the story is not open");
    }
    return story;
  }

  private ObjectNode event(String kind) {
    return JsonNodeFactory.instance.objectNode().put("event", kind).put("laptop", name);
  }

  private static CompletableFuture<ObjectNode> replyAfter(JsonRequest request, Runnable work) {
    work.run();
    return completedFuture(request.reply());
  }
}
