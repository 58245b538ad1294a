package org.quillhouse.trials.faults.history;

import org.jspecify.annotations.Nullable;

/// One insert, delete or change of a field, and what the record says became of it.
public final class RecordedEdit {
  public static final long NEVER = Long.MAX_VALUE;

  /// In place of a neighbour: the start or end of the story.
  public static final int EDGE = -1;

  /// In place of a neighbour: the laptop was killed before it replied.
  public static final int UNKNOWN = -2;

  public final LaptopLife life;
  public final boolean inserts;

  /// What it typed or deleted; nothing, if it set a field.
  public final String text;

  public final long sentMicros;
  public long repliedMicros = NEVER;
  public long number;
  public int left = UNKNOWN;
  public int right = UNKNOWN;

  /// The previous insert of the same [LaptopLife], if this one was typed directly after it.
  public @Nullable RecordedEdit continues;

  public long savedMicros = NEVER;

  /// Whether it was on a laptop that then had the time and the network to save it.
  public boolean shouldBeSaved;

  /// Whether its laptop was told to go offline before it was saved.
  public boolean wentOffline;

  public RecordedEdit(LaptopLife life, boolean inserts, String text, long sentMicros) {
    this.life = life;
    this.inserts = inserts;
    this.text = text;
    this.sentMicros = sentMicros;
  }

  public int lastCodePoint() {
    return text.codePointBefore(text.length());
  }

  public static String time(long micros) {
    return micros == NEVER ? "never" : "%.3f s".formatted(micros / 1e6);
  }

  @Override
  public String toString() {
    return "%s's %s %d (made %s, saved %s)"
        .formatted(
            life.laptop,
            inserts ? "insert" : text.isEmpty() ? "field change" : "delete",
            number,
            time(sentMicros),
            time(savedMicros));
  }
}
