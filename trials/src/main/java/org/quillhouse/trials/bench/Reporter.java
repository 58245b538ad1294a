package org.quillhouse.trials.bench;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.quillhouse.laptop.Laptop;
import org.quillhouse.laptop.Story;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.sync.laptop.Watcher;
import org.quillhouse.trials.text.BigStory;
import org.quillhouse.trials.text.Prose;
import org.quillhouse.trials.text.Splice;

/// A reporter who types into a shift's hot story offline, and notes when the merge is over.
final class Reporter implements LaptopListener, Watcher {
  private final int number;
  private final CompletableFuture<Double> saved = new CompletableFuture<>();
  private final CompletableFuture<Double> live = new CompletableFuture<>();
  private volatile @Nullable Shift shift;
  private volatile @Nullable Laptop laptop;
  private volatile @Nullable Story story;
  private volatile long keys;

  Reporter(int number) {
    this.number = number;
  }

  String user() {
    return "reporter-" + number;
  }

  /// The second of the shift at which the last key was saved.
  CompletableFuture<Double> saved() {
    return saved;
  }

  /// The second of the shift at which the laptop had caught up.
  CompletableFuture<Double> live() {
    return live;
  }

  Laptop laptop() {
    return Objects.requireNonNull(laptop);
  }

  Story story() {
    return Objects.requireNonNull(story);
  }

  boolean typeOffline(Rig rig, Shift of, int count) {
    laptop = rig.start(user(), number, this).join();
    story = laptop().open(of.hotStory(0), this).join();
    laptop().offline();
    shift = of;
    keys = count;
    var random = rig.random(user());
    List<Splice> typed = BigStory.keystrokes(random, new Prose(random), story().length(), count);
    return CompletableFuture.supplyAsync(() -> type(typed), laptop().thread()).join();
  }

  private boolean type(List<Splice> typed) {
    for (Splice key : typed) {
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
      saved.complete(Objects.requireNonNull(shift).second());
    }
  }

  @Override
  public void changed(int at, int deleted, String inserted) {}

  @Override
  public void onLive() {
    live.complete(Objects.requireNonNull(shift).second());
  }
}
