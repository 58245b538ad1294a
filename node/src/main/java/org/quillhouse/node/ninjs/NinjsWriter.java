package org.quillhouse.node.ninjs;

import java.util.Map;
import org.quillhouse.node.config.Json;
import org.quillhouse.sync.DeskFields;
import org.quillhouse.sync.StoryState;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// Writes a [WholeStory] as ninjs 3.1, which [NinjsReader] reads back whole.
public final class NinjsWriter {
  private static final JsonNode STANDARD =
      Json.MAPPER
          .createObjectNode()
          .put("name", "ninjs")
          .put("version", "3.1")
          .put("schema", "http://www.iptc.org/std/ninjs/ninjs-schema_3.1.json");

  private NinjsWriter() {}

  /// Whether it has all the marks of what [#write] gives.
  public static boolean mayHaveWritten(JsonNode item) {
    return item.path("standard").equals(STANDARD)
        && item.has("uri")
        && item.has("type")
        && (!item.has("bodies") || item.path("bodies").size() == 2)
        && item.path("bodies").valueStream().allMatch(it -> it.size() == 2);
  }

  /// @param html that of its body
  public static ObjectNode write(WholeStory story, String html) {
    Map<String, String> fields = story.fields();
    ObjectNode item = Json.MAPPER.createObjectNode();
    item.set("standard", STANDARD);
    item.put("type", "text");
    NinjsNames.STRINGS.stream()
        .filter(it -> fields.containsKey(it.field()))
        .forEach(it -> item.put(it.name(), fields.get(it.field())));
    String urgency = fields.getOrDefault("urgency", "");
    if (urgency.matches("[1-9]")) {
      item.put("urgency", Integer.parseInt(urgency));
    }
    if (fields.containsKey("headline")) {
      add(item, "headlines").put("role", "main").put("value", fields.get("headline"));
    }
    DeskFields.subjectsIn(fields)
        .forEach(code -> add(item, "subjects").put("uri", NinjsNames.MEDIA_TOPIC + code));
    NinjsNames.OWN_FIELDS.forEach(name -> describe(item, name, fields.getOrDefault(name, "")));
    describe(
        item, NinjsNames.STATE, story.state() == StoryState.DRAFT ? "" : story.state().toString());
    describe(
        item, NinjsNames.ACCESS, story.access().map(Json.MAPPER::writeValueAsString).orElse(""));
    describe(item, NinjsNames.ACCESS, story.isOpened() ? NinjsNames.OPENED : "");
    story
        .uncheckedFields()
        .forEach((name, value) -> describe(item, NinjsNames.UNCHECKED + name, value));
    if (!story.body().text().isEmpty()) {
      add(item, "bodies").put("contentType", "text/plain").put("value", story.body().text());
      add(item, "bodies").put("contentType", "text/html").put("value", html);
    }
    return item;
  }

  private static void describe(ObjectNode item, String name, String value) {
    if (!value.isEmpty()) {
      add(item, "descriptions").put("role", NinjsNames.OWN_ROLE + name).put("value", value);
    }
  }

  private static ObjectNode add(ObjectNode item, String list) {
    return item.withArrayProperty(list).addObject();
  }
}
