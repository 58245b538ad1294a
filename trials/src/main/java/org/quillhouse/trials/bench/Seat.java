package org.quillhouse.trials.bench;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.Story;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.sync.laptop.Watcher;
import org.quillhouse.text.Edit;

/// One person's laptop in a [Shift], with one story open, and the record of what it typed and saw.
/// Lives on the laptop's thread.
final class Seat implements LaptopListener {
  /// How the names of these users begin.
  static final String USER = "seat-";

  private record Keys(Moments due, Moments pressed, Moments saved) {}

  private final int number;
  private final boolean hot;
  private final Map<String, Keys> keys = new HashMap<>();
  private final List<Tape.Move> moves = new ArrayList<>();

  private @Nullable Laptop laptop;
  private @Nullable Sightings sightings;
  private @Nullable Story story;
  private @Nullable String node;
  private @Nullable String leftNode;
  private long cameAtNanos = System.nanoTime();
  private long lastStrangerNanos = cameAtNanos;
  private int retryableRefusals;
  private int otherRefusals;

  Seat(int number, boolean hot) {
    this.number = number;
    this.hot = hot;
  }

  int number() {
    return number;
  }

  String user() {
    return USER + number;
  }

  Laptop laptop() {
    return Objects.requireNonNull(laptop);
  }

  Story story() {
    return Objects.requireNonNull(story);
  }

  void take(Laptop started, Sightings ofItsLoop) {
    laptop = started;
    sightings = ofItsLoop;
  }

  /// Any thread may call this.
  <T> CompletableFuture<T> ask(Supplier<T> question) {
    return CompletableFuture.supplyAsync(question, laptop().thread());
  }

  /// Goes on in the story that is open until the next one is ready.
  CompletableFuture<Story> moveTo(String id) {
    var eye = new Eye(Objects.requireNonNull(sightings).of(id));
    return laptop()
        .open(id, eye)
        .thenApply(opened -> {
          eye.live = opened.isLive();
          if (story != null) {
            story.close();
          }
          story = opened;
          return opened;
        });
  }

  void onKey(long dueNanos, long pressedNanos) {
    Keys log =
        keys.computeIfAbsent(
            story().id(), _ -> new Keys(new Moments(), new Moments(), new Moments()));
    log.due().add(dueNanos);
    log.pressed().add(pressedNanos);
  }

  /// When it last applied an edit by somebody who has no seat.
  long lastStrangerNanos() {
    return lastStrangerNanos;
  }

  boolean isAllSaved() {
    return keys.values().stream().allMatch(log -> log.saved().size() == log.due().size());
  }

  Map<String, Long> keysByStory() {
    var counts = new HashMap<String, Long>();
    keys.forEach((id, log) -> counts.put(id, (long) log.due().size()));
    return counts;
  }

  /// Whether the open story has all the keys that were typed into it.
  boolean has(Map<String, Long> keysByStory) {
    return keysByStory.getOrDefault(story().id(), 0L)
        <= story().version().counts().entrySet().stream()
            .filter(author -> author.getKey().user().startsWith(USER))
            .mapToLong(Map.Entry::getValue)
            .sum();
  }

  Tape export(LongUnaryOperator toSharedMicros) {
    var typed = new ArrayList<Tape.Typed>();
    keys.forEach((id, log) ->
        typed.add(
            new Tape.Typed(
                new Tape.Writer(id, user()),
                hot,
                log.due().export(toSharedMicros),
                log.pressed().export(toSharedMicros),
                log.saved().export(toSharedMicros))));
    List<Tape.Move> shared =
        moves.stream()
            .map(move ->
                new Tape.Move(
                    move.node(),
                    toSharedMicros.applyAsLong(move.cameAt()),
                    toSharedMicros.applyAsLong(move.liveAt())))
            .toList();
    return new Tape(typed, List.of(), shared, retryableRefusals, otherRefusals, 0, 0);
  }

  @Override
  public void onSaved(String id, long edit) {
    Moments saved = Objects.requireNonNull(keys.get(id)).saved();
    saved.set(saved.size(), (int) edit, System.nanoTime());
  }

  @Override
  public void onRefused(String id, boolean retryable, String reason) {
    retryableRefusals += retryable ? 1 : 0;
    otherRefusals += retryable ? 0 : 1;
  }

  @Override
  public void onLink(@Nullable String next) {
    leftNode = leftNode == null ? node : leftNode;
    node = next;
  }

  private final class Eye implements Watcher {
    private final Map<String, Moments> seen;

    /// What was typed before the story was opened here was not kept waiting.
    private boolean live;

    Eye(Map<String, Moments> seen) {
      this.seen = seen;
    }

    /// Having a watcher at all is what makes the laptop work out each change, as an editor needs.
    @Override
    public void changed(int at, int deleted, String inserted) {}

    @Override
    public void onApplied(Edit edit) {
      if (!edit.author().user().startsWith(USER)) {
        lastStrangerNanos = System.nanoTime();
      } else if (live) {
        seen.computeIfAbsent(edit.author().user(), _ -> new Moments())
            .set(edit.number(), edit.end(), System.nanoTime());
      }
    }

    @Override
    public void onLive() {
      live = true;
      if (leftNode != null) {
        moves.add(new Tape.Move(leftNode, cameAtNanos, System.nanoTime()));
        cameAtNanos = System.nanoTime();
        leftNode = null;
      }
    }
  }
}
