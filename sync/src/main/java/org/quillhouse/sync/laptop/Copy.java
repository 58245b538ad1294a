package org.quillhouse.sync.laptop;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.wire.Presence;
import org.quillhouse.sync.wire.Wire;
import org.quillhouse.text.Admission;
import org.quillhouse.text.Author;
import org.quillhouse.text.AuthorTable;
import org.quillhouse.text.ChangeListener;
import org.quillhouse.text.Edit;
import org.quillhouse.text.MalformedException;
import org.quillhouse.text.Replica;

/// A story that is in a laptop's memory, because it is open or has edits to send.
///
/// This is where the user's edits, the node's and the disk's answers meet. It outlives its [Link]s,
/// and so does its author, who is drawn at the first edit and never read from disk (R8).
final class Copy {
  /// What a copy needs from its laptop.
  interface Owner {
    /// The copy may now be ready to be opened, or to leave memory.
    void onChange(Copy copy);

    /// It has something to send, and no link.
    void onLinkWanted(Copy copy);

    /// Throws a [LaptopException] if the laptop takes no edits.
    void checkWorking();

    Author authorFor(String story);
  }

  private static final int PREFETCHED_EDITS = 64;

  private final Premises premises;
  private final Owner owner;
  private final String story;
  private final StoredStory stored;
  private final Replica replica;
  private final Ledger ledger;

  private @Nullable Link link;
  private @Nullable Watcher watcher;
  private byte @Nullable [] whereabouts;
  private boolean loaded;
  private long unchangedSinceMillis;

  Copy(Premises premises, Owner owner, String story) {
    this.premises = premises;
    this.owner = owner;
    this.story = story;
    stored = new StoredStory(premises, story, this::onDurable, () -> owner.onChange(this));
    replica = stored.replica();
    ledger = stored.ledger();
  }

  String story() {
    return story;
  }

  StoredStory stored() {
    return stored;
  }

  boolean isLoaded() {
    return loaded;
  }

  boolean isLive() {
    return link != null && link.isLive();
  }

  /// Why the cluster will send nothing of this story, or null if it may.
  @Nullable String whyClosed() {
    return link == null ? null : link.whyClosed();
  }

  boolean hasEditsToSend() {
    return ledger.unsavedCount() > 0 || (link != null && link.unacknowledgedBytes() > 0);
  }

  long unchangedSinceMillis() {
    return unchangedSinceMillis;
  }

  void onLoaded() {
    loaded = true;
    noteChange();
    if (ledger.unsavedCount() > 0) {
      premises.shelf().markUnsaved(story);
    }
  }

  void watch(@Nullable Watcher newWatcher) {
    watcher = newWatcher;
  }

  boolean isWatched() {
    return watcher != null;
  }

  void here(byte[] newWhereabouts) {
    whereabouts = newWhereabouts;
    if (link != null) {
      link.announce(newWhereabouts);
    }
  }

  void leave() {
    watcher = null;
    whereabouts = null;
  }

  /// Makes the edit that `make` applies to the replica, and returns its number.
  long edit(Function<Author, List<? extends Edit>> make) {
    owner.checkWorking();
    return keepAndSend(make.apply(owner.authorFor(story)));
  }

  long take(List<Edit> edits) {
    owner.checkWorking();
    apply(edits);
    return keepAndSend(edits);
  }

  private long keepAndSend(List<? extends Edit> parts) {
    noteChange();
    if (link != null) {
      link.offerSoon(parts.getFirst().author(), parts.getFirst().number());
    } else {
      owner.onLinkWanted(this);
    }
    premises.shelf().markUnsaved(story);
    return stored.recordTyped(parts);
  }

  void linkTo(Session session) {
    link = new Link(premises, session, this);
    if (whereabouts != null) {
      link.announce(whereabouts);
    }
  }

  /// @param tellNode false if the node already knows
  void unlink(boolean tellNode) {
    if (link != null) {
      link.end(tellNode);
      link = null;
    }
  }

  void offerAgain() {
    if (link != null) {
      link.offerAgain();
    }
  }

  void offerNow() {
    if (link != null) {
      link.offer();
    }
  }

  void onEdits(byte[] batch, AuthorTable table) {
    apply(stored.takeStreamed(batch, table, Wire.MAX_BATCH_WEIGHT));
  }

  void onLive(long downloadedBytes) {
    stored.recordCaughtUp(downloadedBytes);
    replica.history().expect(0);
    replica.putInOrder();
    if (watcher != null) {
      watcher.onLive();
    }
    owner.onChange(this);
  }

  void onCompany(List<Presence> presences) {
    if (watcher != null) {
      watcher.onCompany(presences);
    }
  }

  void settle() {
    if (ledger.settle()) {
      stored.recordSaved();
      premises.listener().onSaved(story, ledger.saved());
    }
    owner.onChange(this);
  }

  private void onDurable(long edit) {
    ledger.onDurable(edit);
    settle();
  }

  /// Quicker than [#apply], for a copy that nobody watches.
  void applyPage(byte[] batch) {
    long steps = replica.history().steps();
    stored.applyPage(batch);
    if (replica.history().steps() != steps) {
      noteChange();
    }
  }

  /// Applies all but the parts of a transaction whose end has not come.
  void apply(List<Edit> edits) {
    boolean changed = false;
    for (int i = 0; i < edits.size(); i++) {
      prefetch(edits, i);
      changed |= applyWhole(stored.reassembler().add(edits.get(i)));
    }
    if (changed) {
      noteChange();
    }
  }

  /// Returns whether the text or a field may have changed.
  private boolean applyWhole(List<Edit> parts) {
    Watcher listener = watcher;
    ChangeJoiner joiner =
        listener != null && !parts.isEmpty() && parts.getFirst().transactionSteps() > 0
            ? new ChangeJoiner(listener)
            : null;
    ChangeListener changes = joiner != null ? joiner : listener;
    boolean changed = false;
    for (int i = 0; i < parts.size(); i++) {
      prefetch(parts, i);
      Edit edit = parts.get(i);
      Admission admission = changes == null ? replica.apply(edit) : replica.apply(edit, changes);
      if (joiner != null && i == parts.size() - 1) {
        joiner.finish();
      }
      if (admission instanceof Admission.Applied(Edit part)) {
        changed |= !(part instanceof Edit.SignOff || part instanceof Edit.Annotation);
        if (listener != null) {
          listener.onApplied(part);
        }
      } else if (!StoredStory.fits(admission)) {
        throw new MalformedException("a node sent an edit that does not apply: " + admission);
      }
    }
    return changed;
  }

  private void prefetch(List<Edit> edits, int next) {
    if (watcher != null && next % PREFETCHED_EDITS == 0 && edits.size() >= PREFETCHED_EDITS / 4) {
      replica.prefetch(edits.subList(next, Math.min(edits.size(), next + PREFETCHED_EDITS)));
    }
  }

  private void noteChange() {
    unchangedSinceMillis = premises.clock().epochMillis();
  }
}
