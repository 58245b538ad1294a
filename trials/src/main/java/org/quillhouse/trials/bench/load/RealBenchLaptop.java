package org.quillhouse.trials.bench.load;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.Story;
import org.quillhouse.sync.laptop.StoryWatcher;
import org.quillhouse.sync.protocol.Presence;
import org.quillhouse.text.Caret;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;
import org.quillhouse.trials.bench.harness.AnswerCheck;
import org.quillhouse.trials.bench.light.ArrivalLog;

/// A [BenchLaptop] that is the Java client itself, with its replica and its folder.
public final class RealBenchLaptop extends BenchLaptop {
  private @Nullable Laptop laptop;
  private @Nullable Story story;
  private @Nullable PageCarets carets;

  public RealBenchLaptop(int number, boolean hot) {
    super(number, hot);
  }

  public Laptop laptop() {
    return Objects.requireNonNull(laptop);
  }

  public Story story() {
    return Objects.requireNonNull(story);
  }

  public void attach(Laptop started) {
    laptop = started;
  }

  @Override
  public ScheduledExecutorService thread() {
    return laptop().thread();
  }

  @Override
  public CompletableFuture<Boolean> moveTo(String id) {
    var watcher = new SeenWatcher(seenTimes().of(id));
    return laptop()
        .open(id, watcher)
        .thenApply(opened -> {
          watcher.live = opened.isLive();
          if (story != null) {
            story.close();
          }
          story = opened;
          carets = watcher.carets;
          onOpened(watcher.carets, opened::here);
          return true;
        });
  }

  @Override
  String storyId() {
    return story().id();
  }

  @Override
  void moveCaret(double where) {
    story().moveCaret(Math.min(story().length(), (int) (where * (story().length() + 1))));
  }

  @Override
  Caret caret() {
    int position = story().caret();
    return story().read(replica -> replica.caretAt(position));
  }

  @Override
  public void onLink(@Nullable String next) {
    super.onLink(next);
    if (carets != null) {
      carets.onSubscribed();
    }
  }

  @Override
  void press(char letter, boolean backspace) {
    int caret = story().caret();
    if (backspace && caret > 0) {
      story().delete(caret - 1, caret);
    } else {
      story().insert(caret, String.valueOf(letter));
    }
  }

  @Override
  Version version() {
    return story().version();
  }

  @Override
  void expectIn(AnswerCheck answers) {
    answers.expectEqual(story());
  }

  @Override
  CompletableFuture<Boolean> stop() {
    return laptop == null
        ? CompletableFuture.completedFuture(true)
        : laptop.stop().thenApply(_ -> true);
  }

  private final class SeenWatcher implements StoryWatcher {
    private final Function<Author, ArrivalLog> arrivals;
    private final PageCarets carets = newCarets();

    /// False while the story catches up. Keys that arrive then were typed before it was opened
    /// here, and so are not timed.
    private boolean live;

    SeenWatcher(Function<Author, ArrivalLog> arrivals) {
      this.arrivals = arrivals;
    }

    /// Having a watcher at all is what makes the laptop work out each change, as an editor needs.
    @Override
    public void changed(int at, int deleted, String inserted) {}

    @Override
    public void onApplied(Edit edit) {
      if (live) {
        arrivals
            .apply(edit.author())
            .onArrival(edit.number(), edit.end(), System.nanoTime(), node());
      }
    }

    @Override
    public void onMerged(History history, Version before) {
      history
          .version()
          .counts()
          .forEach((author, count) -> {
            if (live && count > before.count(author)) {
              arrivals
                  .apply(author)
                  .onArrival(before.count(author), count, System.nanoTime(), node());
            }
          });
    }

    @Override
    public void onPresences(List<Presence> presences) {
      carets.onPresences(presences);
    }

    @Override
    public void onLive() {
      live = true;
      onCaughtUp();
    }
  }
}
