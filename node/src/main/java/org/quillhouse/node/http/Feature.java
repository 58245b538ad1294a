package org.quillhouse.node.http;

import java.util.List;

/// One subject that a node serves over HTTP. It names its own routes and meters, so adding one
/// takes a single line in `Server`.
@FunctionalInterface
public interface Feature {
  List<Route> routes();

  default void addMeters(MeterSink meters) {}
}
