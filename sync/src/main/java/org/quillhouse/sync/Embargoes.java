package org.quillhouse.sync;

import java.time.Instant;
import java.time.format.DateTimeParseException;

/// The field `embargo`, which only an editor may shorten or clear.
public final class Embargoes {
  public static final String FIELD = "embargo";
  public static final String RULE = "only an editor may shorten or clear an embargo";

  private Embargoes() {}

  /// Whether `next` would let words out sooner than `present`, which is still in force.
  public static boolean isShortened(String present, String next, long epochMillis) {
    return endOf(present).isAfter(endOf(next))
        && endOf(present).isAfter(Instant.ofEpochMilli(epochMillis));
  }

  /// [Instant#MIN] if the value is empty, or not a time.
  public static Instant endOf(String value) {
    try {
      return Instant.parse(value);
    } catch (DateTimeParseException _) {
      return Instant.MIN;
    }
  }
}
