package org.quillhouse.sync.node;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Shards;

/// The stories in memory. They load when asked for, and leave when nobody has a use for them.
final class Stories {
  /// Above this, stories that nobody has open stop lingering.
  private static final long COMFORTABLE_WEIGHT = 48L << 20;

  /// What a story costs before it has any text.
  private static final long EMPTY_STORY_WEIGHT = 4L << 10;

  private final Node node;
  private final Map<String, Story> loaded = new LinkedHashMap<>();
  private final Map<String, List<Consumer<Story>>> loading = new HashMap<>();
  private final Set<Story> watched = new LinkedHashSet<>();

  Stories(Node node) {
    this.node = node;
  }

  int size() {
    return loaded.size();
  }

  @Nullable Story find(String id) {
    return loaded.get(id);
  }

  /// Hands over the story now if it is in memory, and otherwise once it is.
  void with(String id, Consumer<Story> user) {
    Story story = loaded.get(id);
    if (story != null) {
      user.accept(story);
      return;
    }
    List<Consumer<Story>> waiting = loading.computeIfAbsent(id, _ -> new ArrayList<>());
    waiting.add(user);
    if (waiting.size() == 1) {
      load(id);
    }
  }

  void remove(Story story) {
    loaded.remove(story.id);
    story.shard.loaded.remove(story);
  }

  void watch(Story story) {
    watched.add(story);
  }

  void tick() {
    var due = List.copyOf(watched);
    watched.clear();
    for (Story story : due) {
      if (story.tick()) {
        watched.add(story);
      }
    }
  }

  void sweep() {
    var all = List.copyOf(loaded.values());
    long weight = all.stream().mapToLong(s -> EMPTY_STORY_WEIGHT + s.copy.saved().weight()).sum();
    all.forEach(story -> story.sweep(weight > COMFORTABLE_WEIGHT));
  }

  private void load(String id) {
    Shard shard = node.shards.get(Shards.of(id));
    long now = node.clock.nowMillis();
    if (!shard.isSettled()) {
      // A story that was just dropped may have a write under way.
      node.commit.after(() -> load(id));
    } else if (!shard.isStored()) {
      finish(id, shard, Stored.read(Collections.emptyIterator(), node.checksum, now));
    } else {
      int generation = shard.generation();
      node.read(
          Layout.storyPrefix(id),
          entries -> Stored.read(entries, node.checksum, now),
          stored -> {
            if (shard.generation() == generation) {
              finish(id, shard, stored);
            } else {
              load(id);
            }
          });
    }
  }

  private void finish(String id, Shard shard, Stored stored) {
    var story = new Story(id, shard, stored, node);
    loaded.put(id, story);
    shard.loaded.add(story);
    story.voice.reconsider();
    var waiting = loading.remove(id);
    if (waiting != null) {
      waiting.forEach(user -> user.accept(story));
    }
  }
}
