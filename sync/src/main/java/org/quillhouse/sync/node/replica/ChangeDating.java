package org.quillhouse.sync.node.replica;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.ChangeTime;
import org.quillhouse.sync.protocol.DatedReplica;

/// Works out when a home's replica of one story last changed, for the order of the story list.
///
/// A home that is keeping up knows that itself. One that was away or is being refilled does not, so
/// homes tell each other the times of their replicas, and a copy gets the time of its original. No
/// rule of replication depends on it. For the node's thread.
public final class ChangeDating {
  private final StoryReplica replica;
  private final LongSupplier wholeUntilMillis;
  private final LongSupplier nowMillis;

  /// What each other node last said. Only homes and former homes say anything.
  private final Map<String, DatedReplica> heard = new HashMap<>(0);

  private long digest;

  // Its ChangeTime, as numbers, since a new object for each keystroke would outlive collections.
  private boolean isDated;
  private long earliestMillis;
  private long latestMillis;

  private boolean hasNewEdit;

  /// No later change can have been saved before this.
  private long floorMillis;

  /// @param wholeUntilMillis the time of day before which this disk has all that was saved, or 0
  /// @param nowMillis the latest time of day that it may be
  public ChangeDating(LoadedReplica loaded, LongSupplier wholeUntilMillis, LongSupplier nowMillis) {
    this.replica = loaded.replica();
    this.wholeUntilMillis = wholeUntilMillis;
    this.nowMillis = nowMillis;
    digest = replica.digest();
    loaded.changeTime().ifPresent(this::setTime);
  }

  public void hear(String node, DatedReplica theirs) {
    heard.put(node, theirs);
  }

  /// This story has caught up with the other homes, perhaps ahead of its shard.
  public void onCaughtUp(long epochMillis) {
    current();
    floorMillis = epochMillis;
  }

  /// The replica has just taken an edit that its sender does not know to be saved.
  public void onNewEdit(long epochMillis) {
    hasNewEdit = true;
    floorMillis = epochMillis;
  }

  /// Empty if there is no story, or it has not changed since an earlier build wrote it or its
  /// backup.
  public Optional<DatedReplica> current() {
    ChangeTime time = time();
    return time == null ? Optional.empty() : Optional.of(new DatedReplica(digest, time));
  }

  /// The time of [#current], for each write.
  @Nullable ChangeTime time() {
    if (digest != replica.digest()) {
      digest = replica.digest();
      return setTime(timeOfChange());
    }
    return isDated ? new ChangeTime(earliestMillis, latestMillis) : null;
  }

  private ChangeTime setTime(ChangeTime time) {
    isDated = true;
    hasNewEdit = false;
    earliestMillis = time.earliestMillis();
    latestMillis = time.latestMillis();
    return time;
  }

  private ChangeTime timeOfChange() {
    long earliest = Math.max(floorMillis, earliestMillis);
    long latest = nowMillis.getAsLong();
    if (hasNewEdit) {
      // This home saw the change happen, so nobody can date it better.
      return new ChangeTime(Math.min(earliest, latest), latest);
    }
    earliest = Math.max(earliest, wholeUntilMillis.getAsLong());
    for (DatedReplica theirs : heard.values()) {
      // This replica is about to get whatever theirs has, if it does not have that yet.
      earliest = Math.max(earliest, theirs.time().earliestMillis());
      if (theirs.digest() == digest) {
        latest = Math.min(latest, theirs.time().latestMillis());
      }
    }
    return new ChangeTime(Math.min(earliest, latest), latest);
  }
}
