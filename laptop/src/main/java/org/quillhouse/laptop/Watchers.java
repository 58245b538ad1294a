package org.quillhouse.laptop;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.quillhouse.sync.laptop.StoryWatcher;
import org.quillhouse.sync.protocol.Presence;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;

/// The watchers of all who have opened one story. Called on the laptop's thread.
final class Watchers implements StoryWatcher {
  private final List<StoryWatcher> all = new ArrayList<>(1);

  /// One that is here already still hears of each change once.
  void add(StoryWatcher watcher) {
    if (!all.contains(watcher)) {
      all.add(watcher);
    }
  }

  @Override
  public void changed(int at, int deleted, String inserted) {
    tell(watcher -> watcher.changed(at, deleted, inserted));
  }

  @Override
  public void changedInPart(int at, int deleted, String inserted) {
    tell(watcher -> watcher.changedInPart(at, deleted, inserted));
  }

  @Override
  public void onApplied(Edit edit) {
    tell(watcher -> watcher.onApplied(edit));
  }

  @Override
  public void onMerged(History history, Version before) {
    tell(watcher -> watcher.onMerged(history, before));
  }

  @Override
  public void onLive() {
    tell(StoryWatcher::onLive);
  }

  @Override
  public void onPresences(List<Presence> presences) {
    tell(watcher -> watcher.onPresences(presences));
  }

  private void tell(Consumer<StoryWatcher> event) {
    for (StoryWatcher watcher : all) {
      Callbacks.tell(watcher, event);
    }
  }
}
