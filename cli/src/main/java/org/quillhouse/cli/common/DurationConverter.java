package org.quillhouse.cli.common;

import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/// Reads a length of time as people write it: `90` or `90s`, `15m`, `12h`, `30d`.
public final class DurationConverter implements ITypeConverter<Duration> {
  private static final Pattern SPELLING = Pattern.compile("([1-9][0-9]{0,7})([smhd]?)");

  @Override
  public Duration convert(String value) {
    Matcher parts = SPELLING.matcher(value);
    if (!parts.matches()) {
      throw new TypeConversionException("expected a time such as 90s, 15m, 12h or 30d");
    }
    long count = Long.parseLong(parts.group(1));
    return switch (parts.group(2)) {
      case "d" -> Duration.ofDays(count);
      case "h" -> Duration.ofHours(count);
      case "m" -> Duration.ofMinutes(count);
      default -> Duration.ofSeconds(count);
    };
  }
}
