package org.quillhouse.sync.laptop;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quillhouse.sync.laptop.store.Mending;
import org.quillhouse.sync.laptop.store.PersistentReplica;
import org.quillhouse.sync.laptop.store.Remakes;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// Decides when one story needs a [Mending].
///
/// Once a recovery or a mending is saved, the story is caught up afresh. That read has all that was
/// saved before (R10), so of two that crossed, at least the later one's laptop sees both.
final class MendingWatch {
  /// At random, so that two colleagues do not keep mending at the same moment.
  private static final int MAX_WAIT_MILLIS = 500;

  private final LaptopContext context;
  private final PersistentReplica stored;
  private final Runnable resubscribe;

  /// The user's writers of notes that were unsaved at the last look.
  private List<Author> awaited = List.of();

  private Map<Author, Integer> noted = Map.of();
  private Set<Author> doubledAuthors = Set.of();
  private boolean hasAsked;

  MendingWatch(LaptopContext context, PersistentReplica stored, Runnable resubscribe) {
    this.context = context;
    this.stored = stored;
    this.resubscribe = resubscribe;
  }

  /// Whether the story must stay in memory for another look.
  boolean isWaiting() {
    return !awaited.isEmpty();
  }

  void onProgress() {
    if (isWaiting() && !hasAsked && awaited.stream().noneMatch(stored.unsavedEdits()::awaits)) {
      hasAsked = true;
      context.clock().schedule(context.random().nextInt(MAX_WAIT_MILLIS), resubscribe);
    }
  }

  void onCaughtUp() {
    awaited = List.of();
    hasAsked = false;
  }

  /// Finding out means reading every note, so not just any edit may set that off.
  boolean mayMatter(Edit edit) {
    if (Remakes.isRemake(edit)) {
      String writer = edit.author().user();
      return writer.equals(context.settings().user())
          || noted.keySet().stream().anyMatch(author -> author.user().equals(writer));
    }
    return (edit instanceof Edit.Delete delete && doubledAuthors.contains(delete.target().author()))
        || edit.number() < noted.getOrDefault(edit.author(), 0);
  }

  /// Returns whether to mend now.
  boolean look() {
    if (isWaiting()) {
      return false;
    }
    String user = context.settings().user();
    var remakes = new Remakes(stored.replica().history());
    noted = remakes.stepsNotedBy(user);
    awaited = remakes.writersOf(user).stream().filter(stored.unsavedEdits()::awaits).toList();
    if (noted.isEmpty() || isWaiting()) {
      return false;
    }
    var mending = new Mending(stored.replica(), remakes, user);
    doubledAuthors = mending.doubledAuthors();
    return mending.isNeeded();
  }
}
