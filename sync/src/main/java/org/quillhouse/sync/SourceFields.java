package org.quillhouse.sync;

import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Map;
import java.util.Optional;

/// The fields in which an imported story keeps what its source said of it. None goes on the wire.
public final class SourceFields {
  public static final String URI = "source";
  public static final String STATUS = "source-status";
  public static final String CREATED = "source-created";
  public static final String CHANGED = "source-changed";

  private SourceFields() {}

  /// When the story last changed at its source, or failing that was begun, in epoch millis.
  public static Optional<Long> dateIn(Map<String, String> fields) {
    try {
      return Optional.ofNullable(fields.getOrDefault(CHANGED, fields.get(CREATED)))
          .map(it -> OffsetDateTime.parse(it).toInstant().toEpochMilli());
    } catch (DateTimeParseException | ArithmeticException _) {
      // A laptop may set any field to anything.
      return Optional.empty();
    }
  }
}
