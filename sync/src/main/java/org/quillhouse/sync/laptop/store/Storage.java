package org.quillhouse.sync.laptop.store;

import java.util.List;
import java.util.function.Consumer;

/// One laptop's folder of files. Called only on the laptop's thread.
///
/// Calls return at once and take effect in the order in which they were made, except that later
/// calls need not wait for a sync to finish. Answers come on the laptop's thread, never before the
/// call has returned. A crash may keep any part of what was not synced, byte by byte and name by
/// name, except that a rename is all or nothing. After a failure nothing more is done or answered,
/// and the owner calls `LaptopMachine.onDiskFailure`.
public interface Storage {
  /// The names of the files, in any order.
  void list(Consumer<List<String>> done);

  /// The whole file, or no bytes if there is none.
  void read(String file, Consumer<byte[]> done);

  /// Makes the file if need be. `offset` is never past its end, and nobody changes `bytes`.
  void write(String file, int offset, byte[] bytes);

  /// Makes durable what has been written to this file, which exists, and the names of all files.
  void sync(String file, Runnable done);

  /// Takes the place of `to`, if there is one.
  void rename(String from, String to);

  /// Does nothing if there is no such file.
  void delete(String file);
}
