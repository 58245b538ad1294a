package org.quillhouse.sync;

/// The times of day between which a story's change was saved, as far as this node knows. This is
/// the one rule for the time that orders the story list.
///
/// An author's clock only says where in that span the change falls. The span is about a second for
/// a home that is keeping up, which stores it with the story and passes it on with each copy. So a
/// wrong clock cannot hide new words, and a repair does not lift old ones.
///
/// @param earliestMillis when a disk was last shown to lack nothing, or 0
/// @param latestMillis when a disk had the change
public record ChangeTime(long earliestMillis, long latestMillis) {
  /// A burst lasts ten seconds. The rest is for a laptop's clock and line.
  private static final long LIVE_MILLIS = 30_000;

  /// The node's own exact time counts wherever the author's rough one comes near it.
  public long given(long typedAtMillis) {
    long roughMillis = Math.max(earliestMillis, typedAtMillis);
    return latestMillis - roughMillis < LIVE_MILLIS ? latestMillis : roughMillis;
  }

  /// Whether the change counts as made at `latestMillis`, whatever its author's clock says.
  public boolean isExact() {
    return latestMillis - earliestMillis < LIVE_MILLIS;
  }
}
