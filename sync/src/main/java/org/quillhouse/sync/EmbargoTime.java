package org.quillhouse.sync;

import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.regex.Pattern;

/// The one grammar of an embargo's value. The browser's `laptop/embargo-time.ts` is its twin, and
/// both pass `embargo-times.tsv`.
public final class EmbargoTime {
  public static final String RULE = "the embargo is a time such as 2031-05-01T06:00:00Z";

  /// What JDK 25's [Instant#parse] takes, and so what stored stories may hold. It is spelled out so
  /// that another JDK cannot read a story differently.
  private static final Pattern SPELLING =
      Pattern.compile(
          "(?i)(-?\\d{4}|[+-]0?\\d{5,9})-\\d\\d-\\d\\dT\\d\\d:\\d\\d:\\d\\d(\\.\\d{0,9})?"
              + "(Z|[+-]\\d\\d:\\d\\d(:\\d\\d)?)");

  /// A browser's dates go no further either way.
  private static final Instant FIRST = Instant.ofEpochMilli(-8_640_000_000_000_000L);

  private static final Instant LAST = Instant.ofEpochMilli(8_640_000_000_000_000L);
  private static final Instant YEAR_10000 = Instant.parse("+10000-01-01T00:00:00Z");

  private EmbargoTime() {}

  /// The time, to the millisecond, that a stored value stands for.
  public static Optional<Instant> parse(String value) {
    if (!SPELLING.matcher(value).matches()) {
      return Optional.empty();
    }
    try {
      Instant time = Instant.parse(value).truncatedTo(ChronoUnit.MILLIS);
      return Optional.of(time.isBefore(FIRST) ? FIRST : time.isAfter(LAST) ? LAST : time);
    } catch (DateTimeParseException _) {
      return Optional.empty();
    }
  }

  /// Whether a user may enter `value`: it clears the embargo, or a sign-off could carry it.
  public static boolean mayBeEntered(String value) {
    return value.isEmpty() || parse(value).filter(EmbargoTime::isPlain).isPresent();
  }

  /// Whether it is in the years 1970 to 9999, which every customer can parse.
  public static boolean isPlain(Instant time) {
    return !time.isBefore(Instant.EPOCH) && time.isBefore(YEAR_10000);
  }
}
