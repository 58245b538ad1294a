package org.quillhouse.node.signoff.item;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/// What a sign-off tells the wire to do.
public enum SignOffKind {
  RELEASE,

  /// A writethru: newer words for the same item, which does not say that the earlier were wrong.
  UPDATE,
  CORRECTION,
  HOLD,
  KILL;

  public boolean hasWords() {
    return this != HOLD && this != KILL;
  }

  /// A release that follows anything lifts a hold, and a kill is final.
  public boolean mayFollow(SignOffKind earlier) {
    return switch (this) {
      case RELEASE -> earlier == HOLD;
      case UPDATE -> earlier.hasWords();
      case CORRECTION, HOLD, KILL -> earlier != KILL;
    };
  }

  @JsonValue
  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
