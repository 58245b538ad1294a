package org.quillhouse.laptop;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.laptop.StoryWatcher;
import org.quillhouse.sync.protocol.Presence;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;

/// The watchers of all who have opened one story. Called on the laptop's thread.
final class Watchers implements StoryWatcher {
  /// One for each [Story] that is not closed, or null if that has no watcher.
  private final List<@Nullable StoryWatcher> byOpener = new ArrayList<>(1);

  /// One that was given twice still hears of each change once.
  private List<StoryWatcher> all = List.of();

  private final OpenStory story;

  Watchers(OpenStory story) {
    this.story = story;
  }

  boolean areOf(OpenStory other) {
    return story.equals(other);
  }

  void onOpened(@Nullable StoryWatcher watcher) {
    byOpener.add(watcher);
    watch();
  }

  /// Closes the story if that was its last opener, and says whether it was.
  boolean onClosed(@Nullable StoryWatcher watcher) {
    byOpener.remove(watcher);
    if (byOpener.isEmpty()) {
      story.close();
    } else if (!story.isClosed()) {
      watch();
    }
    return byOpener.isEmpty();
  }

  private void watch() {
    all = byOpener.stream().<StoryWatcher>flatMap(Stream::ofNullable).distinct().toList();
    story.watch(all.isEmpty() ? null : this);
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
