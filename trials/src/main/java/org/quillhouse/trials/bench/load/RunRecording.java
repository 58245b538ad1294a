package org.quillhouse.trials.bench.load;

import java.util.Arrays;
import java.util.List;

/// What one part recorded in one [LoadRun]. Times are microseconds since the typing began, on the
/// leading part's clock, and the arrays have an entry for each key.
///
/// @param cores how many this part's process kept busy
public record RunRecording(
    List<Typed> typed,
    List<Seen> seen,
    List<Move> moves,
    int retryableRefusals,
    int otherRefusals,
    long clockErrorMicros,
    double cores) {
  /// One laptop in one story.
  public record Writer(String story, String user) {}

  /// @param savedOn the node that the laptop was on, by its place in the cluster, or -1
  /// @param refusals each time that the laptop was refused, or told its user of a delay
  public record Typed(
      Writer writer,
      boolean hot,
      long[] due,
      long[] pressed,
      long[] saved,
      int[] savedOn,
      long[] refusals) {}

  /// @param lastOn the node that the last watcher was on
  public record Seen(Writer writer, long[] last, int[] lastOn) {
    Seen later(Seen other) {
      long[] merged = Arrays.copyOf(last, Math.max(last.length, other.last.length));
      int[] nodes = Arrays.copyOf(lastOn, merged.length);
      for (int key = 0; key < other.last.length; key++) {
        if (other.last[key] > merged[key]) {
          merged[key] = other.last[key];
          nodes[key] = other.lastOn[key];
        }
      }
      return new Seen(writer, merged, nodes);
    }
  }

  /// A laptop that left `node` was live again at `liveAt`.
  public record Move(String node, long liveAt) {}
}
