package org.quillhouse.trials.faults.workload;

import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.rig.Recorder;
import org.quillhouse.trials.faults.rig.StoryPool;
import org.quillhouse.trials.faults.rig.TrackedStory;
import tools.jackson.databind.JsonNode;

/// One simulated person at one laptop, until its process is killed, on a virtual thread of their
/// own.
///
/// They type in bursts, and favour the places where people collide: the end of the story, where
/// somebody else's run is still growing, and a tally at its start.
public final class Journalist implements Runnable {
  private static final List<String> FIELDS =
      List.of("headline", "slug", "headline", "slug", "note");
  private static final int REPLY_TIMEOUT_SECONDS = 120;
  private static final int MEAN_KEYS_A_STORY = 100;
  private static final int EMBARGO_SECONDS = 15;

  /// What somebody does all day.
  enum Job {
    HOT_TYPIST(true, 4.5),
    HOT_WATCHER(true, 0),
    LIGHT_WATCHER(true, 0),
    REPORTER(false, 1.8),
    READER(false, 0);

    final boolean onHotStory;
    final double keysPerSecond;

    Job(boolean onHotStory, double keysPerSecond) {
      this.onHotStory = onHotStory;
      this.keysPerSecond = keysPerSecond;
    }

    boolean hasHotReplica() {
      return onHotStory && this != LIGHT_WATCHER;
    }
  }

  /// A journalist's laptop, job and servers, which stay the same when the laptop restarts.
  public record Assignment(
      String laptop,
      String token,
      Job job,
      List<String> servers,
      boolean pinned,
      boolean watches) {}

  /// What all journalists share.
  ///
  /// @param turn a read lock, held during each request. [Workload#pause] takes the write lock.
  record Shared(StoryPool stories, Recorder recorder, Lock turn, double pace) {}

  private final Assignment assignment;
  private final Shared shared;
  private final LaptopsProcess laptopsProcess;
  private final SplittableRandom random;
  private final CompletableFuture<Void> ready = new CompletableFuture<>();
  private volatile @Nullable TrackedStory open;

  Journalist(
      Assignment assignment,
      Shared shared,
      LaptopsProcess laptopsProcess,
      SplittableRandom random) {
    this.assignment = assignment;
    this.shared = shared;
    this.laptopsProcess = laptopsProcess;
    this.random = random;
  }

  public Assignment assignment() {
    return assignment;
  }

  /// Completes when their first story is open, or their laptop's process has ended.
  CompletableFuture<Void> ready() {
    return ready;
  }

  /// The story that the laptop has open, or has been asked to open.
  public @Nullable TrackedStory openStory() {
    return open;
  }

  /// Sends the laptop a request, whatever the journalist is doing.
  public CompletableFuture<JsonNode> send(String action, Object... fields) {
    return laptopsProcess.send(assignment.laptop(), action, fields);
  }

  @Override
  public void run() {
    try {
      send(
              "start",
              "token",
              assignment.token(),
              "servers",
              assignment.servers(),
              "only",
              assignment.pinned())
          .join();
      TrackedStory story = openNext();
      ready.complete(null);
      while (assignment.job().keysPerSecond > 0 && !laptopsProcess.isOver()) {
        int keys = burst(story);
        if (!assignment.job().onHotStory && random.nextInt(MEAN_KEYS_A_STORY) < keys) {
          story = openNext();
        }
      }
    } catch (CompletionException processEnded) {
      if (processEnded.getCause() instanceof TimeoutException) {
        shared
            .recorder()
            .incident(Guarantee.STAYS_UP, assignment.laptop() + " has stopped replying");
      }
      ready.complete(null);
    }
  }

  /// Makes scattered inserts as fast as the laptop takes them. It is for one who does not type.
  public void scatter(TrackedStory story, int edits, int charactersEach) {
    int length = length(story);
    for (int i = 0; i < edits; i++) {
      type(story, charactersEach, random.nextInt(length + 1));
      length += charactersEach;
    }
  }

  private TrackedStory openNext() {
    TrackedStory next =
        assignment.job().onHotStory
            ? shared.stories().hot()
            : shared.stories().drawOrdinary(random);
    // An open may wait for as long as a fault lasts, so only the asking takes a turn.
    inTurn(
            () -> {
              TrackedStory previous = open;
              if (previous != null) {
                send("close", "story", previous.id());
              }
              open = next;
              var opened = send("open", "story", next.id(), "watch", assignment.watches());
              return showsText() ? send("text", "story", next.id()) : opened;
            })
        .join();
    return next;
  }

  private boolean showsText() {
    return assignment.watches() || !assignment.job().onHotStory;
  }

  private int burst(TrackedStory story) {
    int keys = 1 + random.nextInt(24);
    think();
    int length = length(story);
    int place = random.nextInt(100);
    int at = place < 40 ? -1 : place < 55 ? 0 : random.nextInt(length + 1);
    if (random.nextInt(8) == 0) {
      int count = 1 + random.nextInt(12);
      ask(at < 0 ? "backspace" : "delete", "story", story.id(), "count", count, "at", at);
    }
    type(story, !assignment.job().onHotStory && random.nextInt(20) == 0 ? 40 : 1, at);
    for (int i = 1; i < keys; i++) {
      think();
      if (random.nextInt(12) == 0) {
        ask("backspace", "story", story.id(), "count", 1);
      } else {
        type(story, 1, null);
      }
    }
    if (random.nextInt(4) == 0) {
      setAField(story);
    }
    if (showsText() && random.nextInt(assignment.job().onHotStory ? 40 : 8) == 0) {
      ask("text", "story", story.id());
    }
    return keys;
  }

  private void setAField(TrackedStory story) {
    boolean embargo = random.nextInt(10) == 0;
    String name = embargo ? "embargo" : FIELDS.get(random.nextInt(FIELDS.size()));
    // The nanoseconds only make it unlike any other.
    String value =
        embargo
            ? Instant.now().plusSeconds(EMBARGO_SECONDS).plusNanos(random.nextInt(1000)).toString()
            : shared.stories().newId(name) + ";";
    ask("field", "story", story.id(), "name", name, "value", value);
  }

  private int length(TrackedStory story) {
    return ask("caret", "story", story.id(), "at", -1).path("at").asInt(0);
  }

  private void type(TrackedStory story, int characters, @Nullable Integer at) {
    if (story.isFull()) {
      return;
    }
    String text = story.nextCharacters(characters);
    if (at == null) {
      ask("type", "story", story.id(), "text", text);
    } else {
      ask("type", "story", story.id(), "text", text, "at", at);
    }
  }

  private void think() {
    shared
        .recorder()
        .sleep(random.nextExponential() / (assignment.job().keysPerSecond * shared.pace()));
  }

  private JsonNode ask(String action, Object... fields) {
    return inTurn(
        () -> send(action, fields).orTimeout(REPLY_TIMEOUT_SECONDS, TimeUnit.SECONDS).join());
  }

  private <T> T inTurn(Supplier<T> work) {
    shared.turn().lock();
    try {
      return work.get();
    } finally {
      shared.turn().unlock();
    }
  }
}
