package org.quillhouse.cli.laptops;

import java.util.List;
import java.util.OptionalInt;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/// One request line. Reading a field that is missing or of the wrong type throws an
/// `IllegalArgumentException` that says so. A field that is null counts as missing.
///
/// @param bytes the size of the line
record JsonRequest(JsonNode json, int bytes) {
  ObjectNode reply() {
    ObjectNode reply = JsonNodeFactory.instance.objectNode();
    return json.has("id") ? reply.set("id", json.get("id")) : reply.putNull("id");
  }

  ObjectNode error(String what, boolean retryable) {
    return reply().put("error", what).put("retryable", retryable);
  }

  boolean has(String field) {
    return json.hasNonNull(field);
  }

  String string(String field) {
    JsonNode value = json.path(field);
    check(value.isString(), field, "a string");
    return value.stringValue();
  }

  /// A string that could be part of a story.
  String text(String field) {
    String text = string(field);
    check(!text.isEmpty(), field, "not empty");
    check(
        text.codePoints().noneMatch(point -> Character.getType(point) == Character.SURROGATE),
        field,
        "free of lone surrogates");
    return text;
  }

  List<String> strings(String field) {
    JsonNode value = json.path(field);
    check(value.isArray() && value.valueStream().allMatch(JsonNode::isString), field, "strings");
    return value.valueStream().map(JsonNode::stringValue).toList();
  }

  /// False if it is missing.
  boolean flag(String field) {
    check(!has(field) || json.get(field).isBoolean(), field, "true or false");
    return has(field) && json.get(field).booleanValue();
  }

  int number(String field) {
    JsonNode value = json.path(field);
    check(value.isNumber() && value.canConvertToInt(), field, "a whole number in range");
    return value.intValue();
  }

  OptionalInt optionalNumber(String field) {
    return has(field) ? OptionalInt.of(number(field)) : OptionalInt.empty();
  }

  private static void check(boolean holds, String field, String expected) {
    if (!holds) {
      throw new IllegalArgumentException("\"" + field + "\" must be " + expected);
    }
  }
}
