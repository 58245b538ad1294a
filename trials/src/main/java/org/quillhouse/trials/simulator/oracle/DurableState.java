package org.quillhouse.trials.simulator.oracle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.history.Version;

/// What is durable on one node's disk.
public final class DurableState implements Disk.View {
  private final NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);

  /// A cache of decoded stories, by key prefix. Any change but an append evicts the story.
  private final NavigableMap<byte[], DiskContents> contents =
      new TreeMap<>(Arrays::compareUnsigned);

  public DurableState copy() {
    var copy = new DurableState();
    copy.entries.putAll(entries);
    return copy;
  }

  /// Returns whether anything of a story may have been taken away or overwritten.
  public boolean apply(List<Disk.Change> changes) {
    boolean destructive = false;
    for (Disk.Change change : changes) {
      switch (change) {
        case Disk.Put(byte[] key, byte[] value) -> {
          boolean isNew = entries.put(key, value) == null;
          var story = storyAt(key);
          if (story != null
              && isNew
              && DiskLayout.holdsEdits(key)
              && !hasPrefix(entries.higherKey(key), story.getKey())) {
            story.getValue().add(Batch.decode(value, Integer.MAX_VALUE));
          } else {
            destructive |= forget(key);
          }
        }
        case Disk.Puts puts -> destructive |= apply(puts.separately());
        case Disk.Delete(byte[] key) -> {
          entries.remove(key);
          destructive |= forget(key);
        }
        case Disk.DeleteRange(byte[] from, byte[] to) -> {
          entries.subMap(from, to).clear();
          contents.clear();
          destructive = true;
        }
      }
    }
    return destructive;
  }

  /// Marks the disk as a node does when it starts in a copied data folder (R16).
  public DurableState markedAsCopied() {
    apply(List.of(DiskLayout.copiedFolder()));
    return this;
  }

  /// Marks the disk as a node does by default after a reboot, when it may be a snapshot (R16).
  public DurableState markedAsRebooted() {
    apply(List.of(DiskLayout.unverifiedFolder()));
    return this;
  }

  public boolean has(byte[] key) {
    return entries.containsKey(key);
  }

  public List<Disk.Entry> read(byte[] prefix) {
    return entries.tailMap(prefix).entrySet().stream()
        .takeWhile(entry -> hasPrefix(entry.getKey(), prefix))
        .map(entry -> new Disk.Entry(entry.getKey(), entry.getValue()))
        .toList();
  }

  @Override
  public <T> T read(byte[] from, byte[] to, Function<Iterator<Disk.Entry>, T> decode) {
    return decode.apply(
        entries.subMap(from, to).entrySet().stream()
            .map(entry -> new Disk.Entry(entry.getKey(), entry.getValue()))
            .iterator());
  }

  @Override
  public <T> T read(byte[] prefix, Function<Iterator<Disk.Entry>, T> decode) {
    return decode.apply(read(prefix).iterator());
  }

  @Override
  public Optional<byte[]> get(byte[] key) {
    return Optional.ofNullable(entries.get(key));
  }

  /// @param prefix the story's [DiskLayout#storyPrefix]
  public DiskContents contentsOf(byte[] prefix) {
    return contents.computeIfAbsent(
        prefix, _ -> DiskContents.of(DiskLayout.batches(read(prefix).iterator())));
  }

  /// How far each author's steps are in the story's snapshot, or pledged (R5).
  Map<Author, Integer> boundIn(byte[] prefix) {
    var snapshot = new ArrayList<byte[]>();
    var bound = new HashMap<Author, Integer>();
    for (Disk.Entry entry : read(prefix)) {
      switch (DiskLayout.sectionOf(entry.key())) {
        case PAGE, TAIL -> snapshot.add(entry.value());
        case PLEDGED ->
            Version.read(new ByteReader(entry.value()))
                .counts()
                .forEach((author, count) -> bound.merge(author, count, Math::max));
        case LOG, QUARANTINED, CHANGED -> {}
      }
    }
    DiskContents.of(snapshot)
        .version()
        .counts()
        .forEach((author, count) -> bound.merge(author, count, Math::max));
    return bound;
  }

  private boolean forget(byte[] key) {
    var story = storyAt(key);
    if (story != null) {
      contents.remove(story.getKey());
    }
    return story != null;
  }

  private Map.@Nullable Entry<byte[], DiskContents> storyAt(byte[] key) {
    var story = contents.floorEntry(key);
    return story != null && hasPrefix(key, story.getKey()) ? story : null;
  }

  private static boolean hasPrefix(byte @Nullable [] key, byte[] prefix) {
    return key != null
        && key.length >= prefix.length
        && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
  }
}
