package org.quillhouse.trials.faults.check;

import org.jspecify.annotations.Nullable;

/// A whole story as somebody saw it, at some moment between two times.
///
/// @param laptop the laptop that showed it, or null for a node
/// @param fresh whether it must have all that was saved before it was asked for
record View(
    String source,
    @Nullable Sitting laptop,
    boolean fresh,
    long askedMicros,
    long answeredMicros,
    String text) {
  /// Whether the edit must be in this view because the laptop that shows it made it.
  boolean owns(Edit edit) {
    if (laptop == null || !laptop.isSameLaptopAs(edit.sitting)) {
      return false;
    }
    return (laptop == edit.sitting ? edit.repliedMicros : edit.savedMicros) < askedMicros;
  }

  @Override
  public String toString() {
    return "%s (asked %s, answered %s)"
        .formatted(source, Edit.time(askedMicros), Edit.time(answeredMicros));
  }
}
