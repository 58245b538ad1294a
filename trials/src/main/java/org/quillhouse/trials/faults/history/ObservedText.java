package org.quillhouse.trials.faults.history;

import org.jspecify.annotations.Nullable;

/// A whole story as somebody saw it, at some moment between two times.
///
/// @param laptop the laptop that showed it, or null for a node
/// @param fresh whether it must have all that was saved before it was asked for
public record ObservedText(
    String source,
    @Nullable LaptopLife laptop,
    boolean fresh,
    long askedMicros,
    long answeredMicros,
    String text) {
  /// Whether the edit must be in this view because the laptop that shows it made it.
  public boolean owns(RecordedEdit edit) {
    if (laptop == null || !laptop.isSameLaptopAs(edit.life)) {
      return false;
    }
    return (laptop == edit.life ? edit.repliedMicros : edit.savedMicros) < askedMicros;
  }

  @Override
  public String toString() {
    return "%s (asked %s, answered %s)"
        .formatted(source, RecordedEdit.time(askedMicros), RecordedEdit.time(answeredMicros));
  }
}
