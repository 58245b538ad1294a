package org.quillhouse.sync.laptop;

import java.util.List;
import org.quillhouse.sync.protocol.Presence;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;
import org.quillhouse.text.order.ChangeListener;

/// Hears what others do to an open story. It is called on the laptop's thread, in the middle of the
/// laptop's work: it must be quick, and must not call the story or the laptop back.
@FunctionalInterface
public interface StoryWatcher extends ChangeListener {
  /// One of the changes of an edit that touched several places, and not its last, which comes at
  /// once to [#changed]. The text between the two is not one that anybody wrote.
  default void changedInPart(int at, int deleted, String inserted) {
    changed(at, deleted, inserted);
  }

  /// Gives each edit that was applied, and so its author. It may have changed a field, or nothing.
  default void onApplied(Edit edit) {}

  /// Many edits have been merged at once, and have just been told as the changes of one. They are
  /// what `history` has beyond `before`. Overriding this spares making each of them for
  /// [#onApplied].
  default void onMerged(History history, Version before) {
    int sliceWeight = 64 << 10;
    Version told = before;
    while (!told.covers(history.version())) {
      List<Edit> edits = history.lacking(told, sliceWeight);
      edits.forEach(this::onApplied);
      told = told.with(edits);
    }
  }

  /// The replica has caught up with a node. Users who were present before are reported again.
  default void onLive() {}

  /// Who has come, moved or gone, once [OpenStory#here] has been called.
  default void onPresences(List<Presence> presences) {}
}
