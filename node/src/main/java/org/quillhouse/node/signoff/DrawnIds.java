package org.quillhouse.node.signoff;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// The ids that the editor draws for new stories end with the day, in UTC, and ten random letters.
final class DrawnIds {
  private static final Pattern ENDING =
      Pattern.compile("(\\d{4}-\\d\\d-\\d\\d)-[0-9a-hjkmnp-tv-z]{10}\\z");

  private DrawnIds() {}

  /// It allows for a laptop whose clock is a day ahead.
  static boolean wasDrawnAfter(String story, Instant time) {
    Matcher ending = ENDING.matcher(story);
    String lastDayInDoubt = LocalDate.ofInstant(time, ZoneOffset.UTC).plusDays(1).toString();
    return ending.find() && ending.group(1).compareTo(lastDayInDoubt) > 0;
  }
}
