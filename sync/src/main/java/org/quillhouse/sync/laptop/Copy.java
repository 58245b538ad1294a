package org.quillhouse.sync.laptop;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.wire.Presence;
import org.quillhouse.sync.wire.Wire;
import org.quillhouse.text.Admission;
import org.quillhouse.text.Author;
import org.quillhouse.text.AuthorTable;
import org.quillhouse.text.Batch;
import org.quillhouse.text.ChangeListener;
import org.quillhouse.text.Edit;
import org.quillhouse.text.Id;
import org.quillhouse.text.MalformedException;
import org.quillhouse.text.Replica;

/// A story that is in a laptop's memory, because it is open or has edits to send.
///
/// This is where the user's edits, the node's and the disk's answers meet. It outlives its [Link]s,
/// and so does its author: see [CurrentAuthor].
final class Copy {
  /// What a copy needs from its laptop.
  interface Owner {
    /// The copy may now be ready to be opened, or to leave memory.
    void onChange(Copy copy);

    /// It has something to send, and no link.
    void onLinkWanted(Copy copy);

    /// Throws a [LaptopException] if the laptop takes no edits.
    void checkWorking();

    CurrentAuthor authorOf(String story);
  }

  private static final int PREFETCHED_EDITS = 64;

  private final Premises premises;
  private final Owner owner;
  private final String story;
  private final StoredStory stored;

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
    stored =
        new StoredStory(
            story,
            premises.clock(),
            premises.random(),
            premises.storage(),
            premises.shelf(),
            premises.settings().looseBytes(),
            this::onDurable,
            () -> owner.onChange(this));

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
    CurrentAuthor author = owner.authorOf(story);
    List<? extends Edit> parts = make.apply(author.forNextEdit(stored::stepsOf));
    author.onMade(parts.getLast().end());
    return keepAndSend(parts);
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
    List<Edit> edits = stored.decodeStreamed(batch, table);
    if (!rebaseIfForked(edits)) {
      stored.recordStreamed(batch);
      apply(edits);
    }
  }

  /// Says whether saved `edits` have other content than this laptop's own under the same ids. Then
  /// they must not be applied: the link has been replaced, and the next one will bring them again.
  boolean rebaseIfForked(List<Edit> edits) {
    Id fork = stored.findFork(edits);
    return fork != null && rebase(fork);
  }

  /// Makes again the edits from the one that took `step`, which can never be saved. Returns false
  /// if that is no unacknowledged step of this laptop's.
  boolean rebase(Id step) {
    if (link == null || !ledger.isUnacknowledged(step.author(), step.number(), step.number() + 1)) {
      return false;
    }
    Session session = link.session();
    unlink(true);
    CurrentAuthor current = owner.authorOf(story);
    current.giveUp();
    Author author = current.forNextEdit(stored::stepsOf);
    stored.rebase(step, author, this::offerNow);
    current.onMade(stored.stepsOf(author));
    linkTo(session);
    return true;
  }

  void onLive(long downloadedBytes) {
    stored.recordCaughtUp(downloadedBytes);
    stored.replica().history().expect(0);
    stored.replica().putInOrder();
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
    if (ledger.unsavedCount() > 0 && rebaseIfForked(Batch.decode(batch, Wire.MAX_BATCH_WEIGHT))) {
      return;
    }
    long steps = stored.replica().history().steps();
    stored.applyPage(batch);
    if (stored.replica().history().steps() != steps) {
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
    Replica replica = stored.replica();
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
      stored
          .replica()
          .prefetch(edits.subList(next, Math.min(edits.size(), next + PREFETCHED_EDITS)));
    }
  }

  private void noteChange() {
    unchangedSinceMillis = premises.clock().epochMillis();
  }
}
