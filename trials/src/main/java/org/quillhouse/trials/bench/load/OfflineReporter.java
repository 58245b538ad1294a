package org.quillhouse.trials.bench.load;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.Story;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.sync.laptop.StoryWatcher;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;
import org.quillhouse.trials.bench.harness.Testbed;
import org.quillhouse.trials.bench.text.BigStory;
import org.quillhouse.trials.bench.text.ProseGenerator;
import org.quillhouse.trials.bench.text.TypedSplice;

/// A reporter who types into a [LoadRun]'s hot story offline, and notes when the merge is over.
public final class OfflineReporter implements LaptopListener, StoryWatcher {
  private final int number;
  private final CompletableFuture<Double> saved = new CompletableFuture<>();
  private final CompletableFuture<Double> live = new CompletableFuture<>();
  private volatile @Nullable LoadRun run;
  private volatile @Nullable Laptop laptop;
  private volatile @Nullable Story story;
  private volatile long keys;

  public OfflineReporter(int number) {
    this.number = number;
  }

  public int number() {
    return number;
  }

  public String user() {
    return "reporter-" + number;
  }

  /// The second of the run at which the last key was saved.
  public CompletableFuture<Double> saved() {
    return saved;
  }

  /// The second of the run at which the laptop had caught up.
  public CompletableFuture<Double> live() {
    return live;
  }

  public Laptop laptop() {
    return Objects.requireNonNull(laptop);
  }

  public Story story() {
    return Objects.requireNonNull(story);
  }

  /// Where a reporter's keys go.
  public enum Backlog {
    /// Each in a new place, so that no two merge into one edit.
    SCATTERED,
    /// In runs, as people type.
    TYPED,
    /// All in one paste.
    PASTED
  }

  public boolean typeOffline(Testbed testbed, LoadRun of, int count) {
    return typeOffline(testbed, of, count, Backlog.SCATTERED);
  }

  public boolean typeOffline(Testbed testbed, LoadRun of, int count, Backlog backlog) {
    laptop = testbed.start(user(), number, this).join();
    story = laptop().open(of.hotStory(0), this).join();
    laptop().offline();
    run = of;

    var random = testbed.random(user());
    var prose = new ProseGenerator(random);
    List<TypedSplice> typed =
        switch (backlog) {
          case SCATTERED -> BigStory.scatteredKeystrokes(random, prose, story().length(), count);
          case TYPED -> BigStory.keystrokes(random, prose, story().length(), count);
          case PASTED -> List.of(new TypedSplice(story().length() / 2, 0, prose.next(count), 0));
        };
    keys = typed.size();
    return CompletableFuture.supplyAsync(() -> type(typed), laptop().thread()).join();
  }

  private boolean type(List<TypedSplice> typed) {
    for (TypedSplice key : typed) {
      if (key.deleted() > 0) {
        story().delete(key.at(), key.at() + 1);
      } else {
        story().insert(key.at(), key.inserted());
      }
    }
    return true;
  }

  @Override
  public void onSaved(String id, long edit) {
    if (edit == keys) {
      saved.complete(Objects.requireNonNull(run).second());
    }
  }

  @Override
  public void changed(int at, int deleted, String inserted) {}

  @Override
  public void onMerged(History history, Version before) {}

  @Override
  public void onLive() {
    live.complete(Objects.requireNonNull(run).second());
  }
}
