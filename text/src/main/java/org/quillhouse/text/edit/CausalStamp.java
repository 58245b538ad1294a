package org.quillhouse.text.edit;

import static org.quillhouse.text.edit.Preconditions.checkArgument;

import java.util.List;

/// Opens a *burst*: an author's steps from here up to the next stamp.
///
/// @param epochSeconds the author's own clock, for showing to people; it orders nothing
/// @param saw the latest bursts of other authors that this one follows, each named by one of its
///   steps. The stamped edit is held until they have arrived.
/// @param transactionSteps how many steps, from the stamped one, are a *transaction*: one action,
///   which every replica applies whole or not at all. 0 if the stamped step stands alone.
public record CausalStamp(long epochSeconds, List<Id> saw, int transactionSteps) {
  public static final int MAX_SAW = 16;
  private static final long MAX_SECONDS = 1L << 40;

  public CausalStamp {
    checkArgument(isInRange(epochSeconds), "a time is out of range");
    checkArgument(saw.size() <= MAX_SAW, "a stamp names more than 16 bursts");
    checkArgument(
        transactionSteps == 0 || transactionSteps > 1, "a transaction has fewer than two steps");
    saw = List.copyOf(saw);
  }

  public CausalStamp(long epochSeconds, List<Id> saw) {
    this(epochSeconds, saw, 0);
  }

  /// The same stamp for the first step of an action that takes `steps`.
  public CausalStamp covering(int steps) {
    return steps > 1 ? new CausalStamp(epochSeconds, saw, steps) : this;
  }

  public static boolean isInRange(long epochSeconds) {
    return 0 <= epochSeconds && epochSeconds < MAX_SECONDS;
  }

  public static int weigh(int sawCount) {
    return 4 + 4 * sawCount;
  }

  public int weight() {
    return weigh(saw.size());
  }
}
