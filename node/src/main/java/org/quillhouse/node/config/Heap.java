package org.quillhouse.node.config;

/// The heap that a node's limits go by.
public final class Heap {
  private Heap() {}

  /// All of the JVM's heap, unless the launcher has added room that is only for garbage: see
  /// release/heap.sh.
  public static long bytes() {
    Long megabytes = Long.getLong("quillhouse.budgetMegabytes");
    long most = Runtime.getRuntime().maxMemory();
    return megabytes == null ? most : Math.min(most, megabytes << 20);
  }
}
