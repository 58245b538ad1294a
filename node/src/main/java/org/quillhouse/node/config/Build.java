package org.quillhouse.node.config;

/// Names the code that is running. The launcher hands both parts to the JVM.
///
/// @param release as in `0.1.0`
/// @param commit with `-dirty` after it if the tree had changes, or a checksum of the sources if
///   the tree had no history
public record Build(String release, String commit) {
  public static final Build CURRENT =
      new Build(
          System.getProperty("quillhouse.release", "unknown"),
          System.getProperty("quillhouse.commit", "unknown"));

  @Override
  public String toString() {
    return release + " (" + commit + ")";
  }
}
