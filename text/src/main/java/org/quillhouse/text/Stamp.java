package org.quillhouse.text;

import static org.quillhouse.text.Checks.checkArgument;

import java.util.List;

/// Opens a *burst*: an author's steps from here up to the next stamp.
///
/// @param epochSeconds the author's own clock, for showing to people; it orders nothing
/// @param saw the latest bursts of other authors that this one follows, each named by one of its
///   steps. The stamped edit is held until they have arrived.
public record Stamp(long epochSeconds, List<Id> saw) {
  public static final int MAX_SAW = 16;
  private static final long MAX_SECONDS = 1L << 40;

  public Stamp {
    checkArgument(isInRange(epochSeconds), "a time is out of range");
    checkArgument(saw.size() <= MAX_SAW, "a stamp names more than 16 bursts");
    saw = List.copyOf(saw);
  }

  static boolean isInRange(long epochSeconds) {
    return 0 <= epochSeconds && epochSeconds < MAX_SECONDS;
  }

  static int weigh(int sawCount) {
    return 4 + 4 * sawCount;
  }

  int weight() {
    return weigh(saw.size());
  }
}
