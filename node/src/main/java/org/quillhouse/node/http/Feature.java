package org.quillhouse.node.http;

import java.util.List;
import java.util.Optional;

/// One subject that a node serves over HTTP. It names its own routes and meters, so adding one
/// takes a single line in `Server`.
@FunctionalInterface
public interface Feature {
  List<Route> routes();

  default void addMeters(MeterSink meters) {}

  /// What is wrong with it, as a phrase that follows the node's name in `status`. Like
  /// [#awaitsConfirm], it must wait for nothing.
  default Optional<String> trouble() {
    return Optional.empty();
  }

  /// A sentence for the operator, while something of this feature waits for `quillhouse confirm`.
  /// It is asked often and on any thread, so it must wait for nothing.
  default Optional<String> awaitsConfirm() {
    return Optional.empty();
  }
}
