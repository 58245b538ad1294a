package org.quillhouse.node.config;

import java.io.IOException;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// A record in a JSON file that only a node writes, with one more field: the CRC-32C of the rest,
/// written without white space. It is for files in which a flipped bit that still parsed would
/// never be undone, since it would reach every node, or keep this one from starting.
public final class ChecksummedJson {
  private static final String FIELD = "crc32c";

  private ChecksummedJson() {}

  public static void write(Path file, Record value) throws IOException {
    ObjectNode fields = Json.MAPPER.valueToTree(value);
    fields.put(FIELD, checksumOf(fields));
    DurableFiles.write(file, Json.pretty(fields));
  }

  /// Throws a [SetupException] if the file cannot be read, or is not what was written.
  public static <T extends Record> T read(Path file, Class<T> type) {
    if (!(Json.read(file, JsonNode.class) instanceof ObjectNode fields)) {
      throw new SetupException(file + " is not valid: it is not an object");
    }
    // Damage to the field's name leaves an unknown one, which is refused.
    if (!removeChecksumIfRight(fields)) {
      throw new SetupException(file + " is damaged: its checksum does not match");
    }
    try {
      return Json.MAPPER.treeToValue(fields, type);
    } catch (JacksonException e) {
      throw new SetupException(file + " is not valid", e);
    }
  }

  /// Takes the checksum out, and says whether it matched. Earlier builds wrote none, which passes.
  public static boolean removeChecksumIfRight(ObjectNode fields) {
    JsonNode written = fields.remove(FIELD);
    return written == null || written.asString("").equals(checksumOf(fields));
  }

  private static String checksumOf(ObjectNode fields) {
    var crc = new CRC32C();
    crc.update(Json.MAPPER.writeValueAsBytes(fields));
    return "%08x".formatted(crc.getValue());
  }
}
