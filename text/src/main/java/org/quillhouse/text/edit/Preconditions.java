package org.quillhouse.text.edit;

/// The two failures that are thrown: a caller's bad argument, and a broken invariant.
public final class Preconditions {
  private Preconditions() {}

  public static void checkArgument(boolean holds, String complaint) {
    if (!holds) {
      throw new IllegalArgumentException(complaint);
    }
  }

  public static void checkState(boolean holds, String complaint) {
    if (!holds) {
      throw new IllegalStateException(complaint);
    }
  }
}
