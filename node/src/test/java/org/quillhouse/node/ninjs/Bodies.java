package org.quillhouse.node.ninjs;

import java.util.function.LongConsumer;
import org.quillhouse.node.config.Json;
import tools.jackson.databind.node.ObjectNode;

/// Imports a document that has little but its bodies.
final class Bodies {
  private Bodies() {}

  /// @param typesAndValues two for each body
  static NinjsReader.Read read(String... typesAndValues) {
    return read(_ -> {}, typesAndValues);
  }

  static NinjsReader.Read read(LongConsumer reserve, String... typesAndValues) {
    ObjectNode item = Json.MAPPER.createObjectNode().put("by", "Ana");
    for (int at = 0; at < typesAndValues.length; at += 2) {
      item.withArrayProperty("bodies")
          .addObject()
          .put("contentType", typesAndValues[at])
          .put("value", typesAndValues[at + 1]);
    }
    return NinjsReader.read(item, reserve);
  }
}
