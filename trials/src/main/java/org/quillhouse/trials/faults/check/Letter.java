package org.quillhouse.trials.faults.check;

import java.util.ArrayList;
import java.util.List;

/// One character of one story, known by its code point.
final class Letter {
  static final int ABSENT = -1;

  final int codePoint;
  final Edit insert;
  final List<Edit> deletes = new ArrayList<>(0);

  /// The letters that somebody saw directly after this one.
  final List<Letter> followers = new ArrayList<>(1);

  /// When a node first showed it to anyone but its typist, which only saved text may be.
  long shownMicros = Edit.NEVER;

  /// Its position in the story's last text.
  int lastPosition = ABSENT;

  Letter(int codePoint, Edit insert) {
    this.codePoint = codePoint;
    this.insert = insert;
  }

  boolean wasTargetedBy(long micros) {
    for (Edit delete : deletes) {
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
