package org.quillhouse.trials.faults.check;

import org.jspecify.annotations.Nullable;

/// One insert, delete or change of a field, and what the record says became of it.
final class Edit {
  static final long NEVER = Long.MAX_VALUE;

  /// In place of a neighbour: the start or end of the story.
  static final int EDGE = -1;

  /// In place of a neighbour: the laptop did not live to say.
  static final int UNKNOWN = -2;

  final Sitting sitting;
  final boolean inserts;

  /// What it typed or deleted; nothing, if it set a field.
  final String text;

  final long sentMicros;
  long repliedMicros = NEVER;
  long number;
  int left = UNKNOWN;
  int right = UNKNOWN;

  /// The insert before it in the same sitting, if it went right after that one's end.
  @Nullable Edit continues;

  long savedMicros = NEVER;

  /// Whether it was on a laptop that then had the time and the network to save it.
  boolean hadItsChance;

  /// Whether its laptop was told to go offline before it was saved.
  boolean wentOffline;

  Edit(Sitting sitting, boolean inserts, String text, long sentMicros) {
    this.sitting = sitting;
    this.inserts = inserts;
    this.text = text;
    this.sentMicros = sentMicros;
  }

  int lastCodePoint() {
    return text.codePointBefore(text.length());
  }

  static String time(long micros) {
    return micros == NEVER ? "never" : "%.3f s".formatted(micros / 1e6);
  }

  @Override
  public String toString() {
    return "%s's %s %d (made %s, saved %s)"
        .formatted(
            sitting.laptop,
            inserts ? "insert" : text.isEmpty() ? "field change" : "delete",
            number,
            time(sentMicros),
            time(savedMicros));
  }
}
