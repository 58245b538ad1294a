package org.quillhouse.node.config;

/// The heap that the limits on the size of one text or request go by. How many stories fit in
/// memory goes by the JVM's whole heap.
public final class Heap {
  private Heap() {}

  /// All of the JVM's heap, unless the launcher has chosen a large one: see release/heap.sh.
  public static long bytes() {
    Long megabytes = Long.getLong("quillhouse.limitsMegabytes");
    long most = Runtime.getRuntime().maxMemory();
    return megabytes == null ? most : Math.min(most, megabytes << 20);
  }
}
