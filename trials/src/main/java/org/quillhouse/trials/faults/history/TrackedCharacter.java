package org.quillhouse.trials.faults.history;

import java.util.ArrayList;
import java.util.List;

/// One character of one story, known by its code point.
public final class TrackedCharacter {
  public static final int ABSENT = -1;

  public final int codePoint;
  public final RecordedEdit insert;
  public final List<RecordedEdit> deletes = new ArrayList<>(0);

  /// The characters that somebody saw directly after this one.
  public final List<TrackedCharacter> followers = new ArrayList<>(1);

  /// When a node first showed it to anyone but its typist. Nodes show only saved text, so it counts
  /// as saved from then on.
  public long shownMicros = RecordedEdit.NEVER;

  /// Its position in the story's last text.
  public int lastPosition = ABSENT;

  public TrackedCharacter(int codePoint, RecordedEdit insert) {
    this.codePoint = codePoint;
    this.insert = insert;
  }

  public boolean wasTargetedBy(long micros) {
    for (RecordedEdit delete : deletes) {
      if (delete.sentMicros <= micros) {
        return true;
      }
    }
    return false;
  }

  @Override
  public String toString() {
    return "U+%04X of %s".formatted(codePoint, insert);
  }
}
