package org.quillhouse.node.search.index;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.quillhouse.node.disk.RocksDisk;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.replica.UnsavedSteps;

/// Reads a list of stories off the disk a few dozen at a time, and then asks the core once which of
/// their steps are unsaved. A loaded core takes ten times as long to answer as a story takes to
/// index, so a question for each story would leave the index ever further behind. For one thread.
final class StoryPrefetch {
  private static final int STORIES = 32;

  /// A story that is larger is read when it is wanted.
  private static final int BYTES = 1 << 20;

  /// One reading of a story, whose `entries` must pass through `saved`.
  ///
  /// @param beganMillis it has all that was on the disk before then
  record Story(String id, IndexInput.Entries entries, SavedOnly saved, long beganMillis) {}

  private record Kept(List<Disk.Entry> entries, long bytes) implements IndexInput.Entries {
    @Override
    public <T> T read(String story, Function<Iterator<Disk.Entry>, T> decode) {
      return decode.apply(entries.iterator());
    }
  }

  private final Iterator<String> toCome;
  private final RocksDisk disk;
  private final PendingChanges changes;
  private final Clock clock;
  private final Map<String, Optional<Story>> ahead = new HashMap<>();

  /// @param stories in the order in which they will be taken
  StoryPrefetch(List<String> stories, RocksDisk disk, PendingChanges changes, Clock clock) {
    toCome = stories.iterator();
    this.disk = disk;
    this.changes = changes;
    this.clock = clock;
  }

  /// A reading that asks the core for this story alone, if it has a log.
  static Story single(String id, RocksDisk disk, PendingChanges changes, Clock clock) {
    return new Story(id, disk::readStoryNow, changes.savedOnly(id), clock.nowMillis());
  }

  /// Whether stopping before this story would waste a reading.
  boolean has(String id) {
    return ahead.containsKey(id);
  }

  Story take(String id) {
    if (!has(id)) {
      readMore();
    }
    return Optional.ofNullable(ahead.remove(id))
        .flatMap(Function.identity())
        .orElseGet(() -> single(id, disk, changes, clock));
  }

  private void readMore() {
    ahead.clear();
    long beganMillis = clock.nowMillis();
    var kept = new HashMap<String, Kept>();
    for (long bytes = 0; bytes < BYTES && ahead.size() < STORIES && toCome.hasNext(); ) {
      String id = toCome.next();
      ahead.put(id, Optional.empty());
      Optional<Kept> story = tryRead(id);
      story.ifPresent(it -> kept.put(id, it));
      bytes += story.map(Kept::bytes).orElse((long) BYTES);
    }
    // Only now, since a step may reach the disk after the core has answered.
    Map<String, UnsavedSteps> unsaved = changes.unsavedIn(kept.keySet());
    kept.forEach((id, entries) -> {
      var saved = new SavedOnly(() -> Optional.ofNullable(unsaved.get(id)));
      ahead.put(id, Optional.of(new Story(id, entries, saved, beganMillis)));
    });
  }

  private Optional<Kept> tryRead(String id) {
    try {
      return disk.readStoryNow(id, StoryPrefetch::keepIfSmall);
    } catch (RuntimeException _) {
      // Whoever takes the story meets the same damage, and deals with it.
      return Optional.empty();
    }
  }

  private static Optional<Kept> keepIfSmall(Iterator<Disk.Entry> entries) {
    var kept = new ArrayList<Disk.Entry>();
    long bytes = 0;
    while (entries.hasNext() && bytes <= BYTES) {
      kept.add(entries.next());
      bytes += kept.getLast().value().length;
    }
    return bytes <= BYTES ? Optional.of(new Kept(kept, bytes)) : Optional.empty();
  }
}
