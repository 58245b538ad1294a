package org.quillhouse.sync.node.saving;

import java.util.ArrayList;
import java.util.List;
import org.quillhouse.sync.node.following.Upstreams;
import org.quillhouse.sync.node.memory.LoadedStory;
import org.quillhouse.sync.node.replica.AuthorProgress;
import org.quillhouse.sync.node.replica.AuthorSet;
import org.quillhouse.sync.protocol.Vote;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Prerequisites;

/// Tells each [PassiveHome] how far each author is saved.
///
/// Nobody waits there, so once a second would do. But a home takes an edit only when all that it
/// needs of other authors is saved (R6), so a notice also goes ahead of any edit that needs some.
final class SavedNotices {
  /// Keeps a notice far below the size of the largest message.
  private static final int MAX_AUTHORS = 1_000;

  private final LoadedStory story;
  private final Upstreams upstreams;
  private final EditSenders senders;
  private final AuthorSet untold = new AuthorSet(AuthorSet.Kind.UNTOLD);

  SavedNotices(LoadedStory story, Upstreams upstreams, EditSenders senders) {
    this.story = story;
    this.upstreams = upstreams;
    this.senders = senders;
  }

  void onSaved(AuthorProgress progress) {
    if (story.isHome() && upstreams.isOpen() && untold.size() < MAX_AUTHORS) {
      untold.include(progress);
    }
  }

  void beforeForwarding(List<Edit> edits) {
    for (int i = 0; i < edits.size(); i++) {
      if (Prerequisites.refersToOthers(edits.get(i))) {
        send();
        return;
      }
    }
  }

  void send() {
    if (!untold.isEmpty()) {
      var saved = new ArrayList<Vote>(untold.size());
      untold.forEach(progress -> saved.add(progress.voteAt(progress.saved())));
      untold.clear();
      upstreams.tellSaved(saved, senders::hasNode);
    }
  }
}
