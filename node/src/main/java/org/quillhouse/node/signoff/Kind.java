package org.quillhouse.node.signoff;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/// What a sign-off tells the wire to do.
enum Kind {
  RELEASE,
  CORRECTION,
  HOLD,
  KILL;

  boolean hasWords() {
    return this == RELEASE || this == CORRECTION;
  }

  /// A release that follows anything lifts a hold, and a kill is final.
  boolean mayFollow(Kind earlier) {
    return this == RELEASE ? earlier == HOLD : earlier != KILL;
  }

  @JsonValue
  String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
