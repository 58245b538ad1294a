package org.quillhouse.node.http;

import java.util.Optional;
import java.util.function.Supplier;

/// A body that is too long to wait among the other answers. It is sent a slice at a time, and what
/// it keeps in memory meanwhile is borrowed from elsewhere.
///
/// @param slices are taken on an I/O thread, so each must be quick to make
/// @param tryHold takes room until the body is sent or its reader is gone, and gives what releases
///   that. Empty if there is no room now.
public record LongBody(long length, Iterable<byte[]> slices, Supplier<Optional<Runnable>> tryHold) {
  /// The most that any other answer should have. One user's answers may take twice as much.
  public static final int MAX_WHOLE_BYTES = 32 << 20;
}
