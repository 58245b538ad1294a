package org.quillhouse.trials.bench.light;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.protocol.Presence;
import org.quillhouse.text.Caret;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.history.Version;

/// A light laptop's copy of one story, and the keys that it has yet to get saved. It outlives its
/// subscriptions, and is kept when closed, as a real copy is on disk.
public final class LightStory {
  private final LightLaptop laptop;
  private final SharedStory shared;
  private final StepTally tally;
  private final Author author;
  private final List<IdRange> storedRuns;

  /// The keys from `firstKept` on, which a subscription may still have to offer.
  private final List<Edit> kept = new ArrayList<>(0);

  /// Made at the first key, so that a watcher does not pay for it.
  private @Nullable LightCaret caret;

  private byte @Nullable [] presenceBytes;
  private @Nullable PresenceListener presenceListener;
  private int savedKeys;
  private int firstKept;
  private Consumer<Edit> listener = _ -> {};

  LightStory(LightLaptop laptop, SharedStory shared, Author author, StoredCopy stored) {
    this.laptop = laptop;
    this.shared = shared;
    this.author = author;
    tally = new StepTally(shared, stored.digest());
    storedRuns = stored.runs();
  }

  public String id() {
    return shared.id;
  }

  /// @param where from 0 to 1
  public void moveCaret(double where) {
    caret().moveTo(where);
  }

  public Caret caretPlace() {
    return caret().place();
  }

  /// Announces the user's presence, now and on each new subscription until the story is closed.
  public void here(byte[] newPresenceBytes, PresenceListener next) {
    presenceBytes = newPresenceBytes;
    presenceListener = next;
    laptop.announce(this, newPresenceBytes);
  }

  public void press(char letter, boolean backspace) {
    Edit key = caret().press(typedKeys(), letter, backspace, System.currentTimeMillis() / 1000);
    tally.add(shared.stepOf(key));
    kept.add(key);
    laptop.onKey(this);
  }

  /// Tells `next` of each edit that arrives with steps that are new here.
  public void listen(Consumer<Edit> next) {
    listener = next;
  }

  public CopyDigest digest() {
    return tally.digest();
  }

  void onSubscribed() {
    if (presenceBytes != null && presenceListener != null) {
      presenceListener.onSubscribed();
      laptop.announce(this, presenceBytes);
    }
  }

  void onPresences(List<Presence> presences) {
    if (presenceListener != null) {
      presenceListener.onPresences(presences);
    }
  }

  void onClosed() {
    presenceBytes = null;
    presenceListener = null;
  }

  Author author() {
    return author;
  }

  SharedStory shared() {
    return shared;
  }

  int savedKeys() {
    return savedKeys;
  }

  int typedKeys() {
    return firstKept + kept.size();
  }

  void forgetKeysBefore(int key) {
    kept.subList(0, key - firstKept).clear();
    firstKept = key;
  }

  boolean isReadyFor(List<SharedStory.Step> steps) {
    return tally.isReadyFor(steps);
  }

  Version savedVersion() {
    Map<Author, Integer> counts = tally.counts();
    counts.put(author, savedKeys);
    return Version.of(counts);
  }

  /// The keys from this one on, with each run of letters as one edit.
  List<Edit> keysFrom(int first) {
    var edits = new ArrayList<Edit>();
    for (Edit key : kept.subList(first - firstKept, kept.size())) {
      if (key instanceof Edit.Insert next
          && next.continuesRun()
          && next.stamp() == null
          && !edits.isEmpty()
          && edits.getLast() instanceof Edit.Insert run) {
        edits.set(
            edits.size() - 1,
            new Edit.Insert(
                author,
                run.number(),
                run.stamp(),
                run.parent(),
                run.side(),
                run.text() + next.text()));
      } else {
        edits.add(key);
      }
    }
    return edits;
  }

  void onAcknowledged(int count) {
    if (count > typedKeys()) {
      throw new IllegalStateException("a node acknowledged keys that nobody typed in " + id());
    }
    if (count > savedKeys) {
      savedKeys = count;
      laptop.onSaved(this);
    }
  }

  /// @param isTimed false for what was typed before the story was opened here
  void apply(List<SharedStory.Step> steps, boolean isTimed) {
    long nowNanos = System.nanoTime();
    String node = laptop.node();
    for (SharedStory.Step step : steps) {
      int had = tally.add(step);
      if (had < step.to()) {
        listener.accept(step.edit());
      }
      if (had < step.to() && isTimed) {
        step.writer().arrivals().onArrival(had, step.to(), nowNanos, node);
      }
      if (had < step.to() && caret != null) {
        caret.onArrival(step.edit());
      }
    }
  }

  private LightCaret caret() {
    if (caret == null) {
      caret = new LightCaret(author, storedRuns);
    }
    return caret;
  }
}
