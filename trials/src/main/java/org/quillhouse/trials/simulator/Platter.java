package org.quillhouse.trials.simulator;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.node.Disk;
import org.quillhouse.sync.node.Layout;
import org.quillhouse.text.Batch;

/// What is durable on one node's disk.
final class Platter {
  private final NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);

  /// By the prefix of their story's keys. A change drops one, unless it only adds to its end.
  private final NavigableMap<byte[], Holding> holdings = new TreeMap<>(Arrays::compareUnsigned);

  Platter copy() {
    var copy = new Platter();
    copy.entries.putAll(entries);
    return copy;
  }

  /// Returns whether anything of a story may have been taken away or overwritten.
  boolean apply(List<Disk.Change> changes) {
    boolean destructive = false;
    for (Disk.Change change : changes) {
      switch (change) {
        case Disk.Put(byte[] key, byte[] value) -> {
          boolean isNew = entries.put(key, value) == null;
          var story = storyAt(key);
          if (story != null
              && isNew
              && Layout.holdsEdits(key)
              && !hasPrefix(entries.higherKey(key), story.getKey())) {
            story.getValue().add(Batch.decode(value, Integer.MAX_VALUE));
          } else {
            destructive |= forget(key);
          }
        }
        case Disk.Delete(byte[] key) -> {
          entries.remove(key);
          destructive |= forget(key);
        }
        case Disk.DeleteRange(byte[] from, byte[] to) -> {
          entries.subMap(from, to).clear();
          holdings.clear();
          destructive = true;
        }
      }
    }
    return destructive;
  }

  /// What a node does to a folder whose seal is broken, before it starts.
  Platter markedAsCopied() {
    apply(List.of(Layout.copiedFolder()));
    return this;
  }

  boolean has(byte[] key) {
    return entries.containsKey(key);
  }

  List<Disk.Entry> read(byte[] prefix) {
    return entries.tailMap(prefix).entrySet().stream()
        .takeWhile(entry -> hasPrefix(entry.getKey(), prefix))
        .map(entry -> new Disk.Entry(entry.getKey(), entry.getValue()))
        .toList();
  }

  /// @param prefix the story's [Layout#storyPrefix]
  Holding holding(byte[] prefix) {
    return holdings.computeIfAbsent(
        prefix, _ -> Holding.of(Layout.batches(read(prefix).iterator())));
  }

  private boolean forget(byte[] key) {
    var story = storyAt(key);
    if (story != null) {
      holdings.remove(story.getKey());
    }
    return story != null;
  }

  private Map.@Nullable Entry<byte[], Holding> storyAt(byte[] key) {
    var story = holdings.floorEntry(key);
    return story != null && hasPrefix(key, story.getKey()) ? story : null;
  }

  private static boolean hasPrefix(byte @Nullable [] key, byte[] prefix) {
    return key != null
        && key.length >= prefix.length
        && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
  }
}
