package org.quillhouse.node.access;

import java.util.List;
import java.util.Optional;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.access.StoryAccess;

/// Puts one story's changes of its list in one order: **a record is chosen in a ledger before it is
/// added to the story, and only once the story has the one before it.** So of two changes of one
/// list, the second is judged by a story that has the first, even if that one's node has died.
///
/// A chosen record cannot be cancelled as a text's write is, since a node obeys it before it is
/// saved (R20). Whoever comes next finishes it. For requests' threads.
final class ListChanges {
  /// Each call blocks. If one throws, what it wrote may still be saved.
  interface Store {
    /// With every entry that anybody had seen before this call.
    Optional<AccessRecord> lastChosen() throws InterruptedException, CoreBusyException;

    /// With every record that was saved before this call.
    StoryAccess read() throws InterruptedException, CoreBusyException;

    /// Says whether `next` is the entry that follows `last`. If not, it never will be.
    boolean choose(Optional<AccessRecord> last, AccessRecord next)
        throws InterruptedException, CoreBusyException;

    /// Returns once it is saved in the story. Adding it twice does no harm.
    void add(AccessRecord record) throws InterruptedException, CoreBusyException;
  }

  interface Change {
    /// The record that is to replace `present`, if any. It is asked again if another goes first.
    Optional<AccessRecord> recordAfter(StoryAccess present)
        throws InterruptedException, CoreBusyException;
  }

  /// @param before what the change was judged by
  /// @param made is saved
  record Outcome(StoryAccess before, Optional<AccessRecord> made) {
    /// The records that stood just after it.
    List<AccessRecord> standing() {
      return made.map(List::of).orElse(before.standing());
    }
  }

  private ListChanges() {}

  static Outcome make(Change change, Store store) throws InterruptedException, CoreBusyException {
    while (true) {
      Optional<AccessRecord> last = store.lastChosen();
      StoryAccess present = store.read();
      if (last.isPresent() && present.lacks(last.get().id())) {
        store.add(last.get());
        continue;
      }
      Optional<AccessRecord> next = change.recordAfter(present);
      if (next.isEmpty()) {
        return new Outcome(present, next);
      } else if (store.choose(last, next.get())) {
        store.add(next.get());
        return new Outcome(present, next);
      }
    }
  }
}
