package org.quillhouse.node.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/// The JSON that operators read and write. Strict, so that a misspelled or repeated setting is not
/// ignored.
public final class Json {
  /// Jackson remembers up to 6,000 names for all parsers, even those of a body that is refused.
  private static final int MAX_NAME_BYTES = 1_000;

  public static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNameLength(MAX_NAME_BYTES).build())
                  .build())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .build();

  /// An answer or a file that may lack fields, if an older release made it.
  public interface OfAnyRelease {}

  private Json() {}

  public static <T> T read(Path file, Class<T> type) {
    ObjectReader reader = MAPPER.readerFor(type);
    if (OfAnyRelease.class.isAssignableFrom(type)) {
      reader = reader.without(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);
    }
    return type.cast(read(file, reader));
  }

  /// Reads a file that somebody else publishes, and that may repeat a key.
  public static JsonNode readPublished(Path file) {
    return (JsonNode) read(file, JsonMapper.shared().readerFor(JsonNode.class));
  }

  private static Object read(Path file, ObjectReader reader) {
    try {
      Object value = reader.readValue(Files.readAllBytes(file));
      if (value == null) {
        throw new SetupException(file + " is not valid: it is empty");
      }
      return value;
    } catch (IOException e) {
      throw new SetupException("cannot read " + file.getFileName(), e);
    } catch (JacksonException e) {
      TokenStreamLocation at = e.getLocation();
      String where = at == null || at.getLineNr() < 1 ? "" : " at line " + at.getLineNr();
      throw new SetupException(file + " is not valid" + where, e);
    }
  }

  /// Reads a node's answer. It may have more fields than `type`, if the node runs a newer release.
  public static <T> T readAnswer(byte[] body, Class<T> type) {
    ObjectReader reader =
        MAPPER.readerFor(type).without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
    if (OfAnyRelease.class.isAssignableFrom(type)) {
      reader =
          reader.without(
              DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES,
              DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES);
    }
    return reader.readValue(body);
  }

  public static String pretty(Object value) {
    return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n";
  }
}
