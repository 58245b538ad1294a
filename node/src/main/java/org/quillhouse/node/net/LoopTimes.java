package org.quillhouse.node.net;

import java.util.function.LongConsumer;

/// Who is told where the core's time goes. Each is told nanoseconds, on the core's thread, up to
/// thousands of times a second, so it must not block or allocate.
///
/// @param turn how long a turn took, from its first call into the core to its last write
/// @param taskWait how long another thread's task waited for the core, such as a batch of laptops'
///   messages or the end of an fsync
/// @param queueWait how long the first user in the [FairQueue] had waited, once in each turn
public record LoopTimes(LongConsumer turn, LongConsumer taskWait, LongConsumer queueWait) {
  static final LoopTimes UNHEARD = new LoopTimes(_ -> {}, _ -> {}, _ -> {});
}
