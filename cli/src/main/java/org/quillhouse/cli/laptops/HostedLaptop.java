package org.quillhouse.cli.laptops;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.quillhouse.laptop.Fleet;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.LaptopOptions;
import org.quillhouse.laptop.Story;
import org.quillhouse.sync.laptop.LaptopListener;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/// One named laptop, through all its starts and stops: what each request does to it, and the events
/// that it prints. Its [Lane] calls it, one request at a time.
final class HostedLaptop implements LaptopListener {
  private static final Set<String> EDITS = Set.of("type", "delete", "backspace", "field");

  private final String name;
  private final Path folder;
  private final Fleet fleet;
  private final Output output;
  private final Map<String, Story> stories = new HashMap<>();
  private final Map<String, Digest> digests = new HashMap<>();
  private volatile @Nullable Laptop laptop;

  HostedLaptop(String name, Path folder, Fleet fleet, Output output) {
    this.name = name;
    this.folder = folder;
    this.fleet = fleet;
    this.output = output;
  }

  static boolean isEdit(Order order) {
    return EDITS.contains(order.json().path("do").stringValue(""));
  }

  static boolean isOpen(Order order) {
    return order.json().path("do").stringValue("").equals("open");
  }

  /// Null unless it is running.
  @Nullable Laptop laptop() {
    return laptop;
  }

  CompletableFuture<ObjectNode> carryOut(Order order) {
    return switch (order.string("do")) {
      case "start" -> start(order);
      case "open" -> open(order);
      case "stop" -> stop(order);
      case "type" -> completedFuture(StoryOrders.type(story(order), order));
      case "delete" -> completedFuture(StoryOrders.delete(story(order), order));
      case "backspace" -> completedFuture(StoryOrders.backspace(story(order), order));
      case "field" -> completedFuture(StoryOrders.field(story(order), order));
      case "caret" -> completedFuture(StoryOrders.caret(story(order), order));
      case "text" -> completedFuture(StoryOrders.text(story(order), order));
      case "digest" -> completedFuture(digest(story(order), order));
      case "close" -> replyAfter(order, () -> close(story(order)));
      case "offline" -> replyAfter(order, running()::offline);
      case "online" -> replyAfter(order, running()::online);
      case "renew" -> replyAfter(order, () -> running().renew(order.string("token")));
      default ->
          throw new IllegalArgumentException(
              "\"do\" must be start, open, close, type, delete, backspace, field, caret, text,"
                  + " digest, offline, online, renew or stop");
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
  public void onLink(@Nullable String node) {
    output.print(event("link").put("node", node));
  }

  @Override
  public void onDiskFailure(String reason) {
    output.print(event("failed").put("reason", reason));
  }

  private CompletableFuture<ObjectNode> start(Order order) {
    if (laptop != null) {
      throw new IllegalArgumentException("the laptop has already started");
    }
    var options =
        new LaptopOptions(
            order.string("token"),
            order.strings("servers"),
            order.flag("only"),
            order.flag("offline"));
    return fleet
        .start(folder, options, this)
        .thenApply(started -> {
          laptop = started;
          return order.reply();
        });
  }

  private CompletableFuture<ObjectNode> open(Order order) {
    String id = order.string("story");
    var printer = new ChangePrinter(output, running().thread(), event("changed").put("story", id));
    return running()
        .open(id, order.flag("watch") ? printer : null)
        .thenApply(story -> {
          stories.put(id, story);
          return order.reply().put("length", story.length());
        });
  }

  private ObjectNode digest(Story story, Order order) {
    Digest digest = Digest.of(story, digests.get(story.id()));
    digests.put(story.id(), digest);
    ObjectNode reply =
        order
            .reply()
            .put("length", story.length())
            .put("sha256", digest.sha256())
            .put("unsaved", story.unsaved());
    return order.flag("since")
        ? reply.put("unchangedSince", story.unchangedSince().toString())
        : reply;
  }

  private void close(Story story) {
    digests.remove(story.id());
    stories.remove(story.id());
    story.close();
  }

  private CompletableFuture<ObjectNode> stop(Order order) {
    return running()
        .stop()
        .thenApply(_ -> {
          stories.clear();
          digests.clear();
          laptop = null;
          return order.reply();
        });
  }

  private Laptop running() {
    Laptop running = laptop;
    if (running == null) {
      throw new IllegalArgumentException("the laptop has not started");
    }
    return running;
  }

  private Story story(Order order) {
    running();
    Story story = stories.get(order.string("story"));
    if (story == null) {
      throw new IllegalArgumentException("the story is not open");
    }
    return story;
  }

  private ObjectNode event(String kind) {
    return JsonNodeFactory.instance.objectNode().put("event", kind).put("laptop", name);
  }

  private static CompletableFuture<ObjectNode> replyAfter(Order order, Runnable work) {
    work.run();
    return completedFuture(order.reply());
  }
}
