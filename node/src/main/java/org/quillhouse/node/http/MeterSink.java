package org.quillhouse.node.http;

import java.util.function.LongSupplier;

/// Takes the figures that `/metrics` is to show.
@FunctionalInterface
public interface MeterSink {
  /// Adds a figure that any thread may read. It is a counter if its name ends in `_total`.
  void add(String name, String help, LongSupplier source, String... tags);
}
