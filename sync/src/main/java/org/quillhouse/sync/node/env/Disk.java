package org.quillhouse.sync.node.env;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.quillhouse.text.codec.ByteWriter;

/// A node's disk: keys and values, sorted by key as unsigned bytes. `DiskLayout` says what is on
/// it.
///
/// Called on the node's thread, where it later calls back; never before the call has returned. If
/// anything goes wrong, `decode` throwing included, it calls `Node.onDiskFailure` instead.
public interface Disk {
  record Entry(byte[] key, byte[] value) {}

  sealed interface Change {}

  record Put(byte[] key, byte[] value) implements Change {}

  /// Several [Put]s whose values are made only when they are needed, on any thread.
  non-sealed interface Puts extends Change {
    /// Gives each key in order, with its value, for which it uses `value` again each time.
    void forEach(ByteWriter value, BiConsumer<byte[], ByteWriter> each);

    default List<Change> separately() {
      var puts = new ArrayList<Change>();
      forEach(
          new ByteWriter(),
          (key, value) -> puts.add(new Put(key, Arrays.copyOf(value.array(), value.size()))));
      return puts;
    }
  }

  record Delete(byte[] key) implements Change {}

  record DeleteRange(byte[] from, byte[] to) implements Change {}

  /// What is durable, for the thread that it is handed to. Each call may see a later moment.
  interface View {
    /// The entries with keys from `from` up to, but excluding, `to`.
    <T> T read(byte[] from, byte[] to, Function<Iterator<Entry>, T> decode);

    <T> T read(byte[] prefix, Function<Iterator<Entry>, T> decode);

    Optional<byte[]> get(byte[] key);
  }

  /// Makes `changes`, in order, all or none, and fsyncs. The node has one write under way at a
  /// time, and gathers the next meanwhile.
  void write(List<Change> changes, Runnable whenDurable);

  /// Hands the entries whose keys start with `prefix` to `decode`, off the node's thread, and its
  /// result to `then`. They are as they stood at one moment between the call and the answer, and
  /// all durable.
  default <T> void read(byte[] prefix, Function<Iterator<Entry>, T> decode, Consumer<T> then) {
    read(view -> view.read(prefix, decode), then);
  }

  /// The same for work that looks in several places.
  <T> void read(Function<View, T> work, Consumer<T> then);

  /// Like [#read], for work that no keystroke waits for. It does not hold up other reads, and waits
  /// while the disk is behind with what it was given to write.
  <T> void readInBulk(Function<View, T> work, Consumer<T> then);
}
