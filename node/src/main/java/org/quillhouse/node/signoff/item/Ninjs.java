package org.quillhouse.node.signoff.item;

import java.util.Map;
import org.quillhouse.node.config.Json;
import org.quillhouse.sync.DeskFields;
import tools.jackson.databind.node.ObjectNode;

/// A sign-off in IPTC's ninjs 3.1. It follows from the statement alone, so it never changes.
public final class Ninjs {
  private static final String UPDATE_GENRE = "http://cv.iptc.org/newscodes/genre/Update";

  /// A longer text is not repeated as HTML, so that the longest still fits in a node's memory.
  public static final int MAX_CHARACTERS_WITH_HTML = 3_000_000;

  private static final String MEDIA_TOPIC = "http://cv.iptc.org/newscodes/mediatopic/";

  private Ninjs() {}

  /// The same for a release and for all that follows it.
  static String uriOf(String story, String item) {
    return "urn:quillhouse:" + story + ":" + item;
  }

  /// Renders `signOff`, whose words are `text`.
  ///
  /// @param html the same words, or empty to leave that body out
  public static ObjectNode of(SignOffRecord signOff, String text, String html) {
    ObjectNode item = Json.MAPPER.createObjectNode();
    item.putObject("standard")
        .put("name", "ninjs")
        .put("version", "3.1")
        .put("schema", "http://www.iptc.org/std/ninjs/ninjs-schema_3.1.json");
    item.put("uri", uriOf(signOff.story(), signOff.origin().id()))
        .put("type", "text")
        .put("version", Integer.toString(signOff.revision()))
        .put("firstCreated", signOff.origin().signedAt().toString())
        .put("versionCreated", signOff.signedAt().toString())
        .put("pubStatus", statusOf(signOff.kind()))
        .put("language", signOff.language());
    item.putArray("altIds").addObject().put("role", "sign-off").put("value", signOff.id());
    signOff
        .takeNumber()
        .ifPresent(number -> {
          item.withArrayProperty("altIds")
              .addObject()
              .put("role", "story")
              .put("value", signOff.story());
          item.withArrayProperty("altIds").addObject().put("role", "take").put("value", number);
        });
    signOff.embargo().ifPresent(time -> item.put("embargoedUntil", time.toString()));

    Map<String, String> fields = signOff.fields();
    putUnlessEmpty(item, "slugline", fields.getOrDefault("slug", ""));
    putUnlessEmpty(item, "by", fields.getOrDefault("byline", ""));
    putUnlessEmpty(item, "located", fields.getOrDefault("dateline", ""));
    putUnlessEmpty(item, "edNote", signOff.editorialNote());
    putUnlessEmpty(item, "copyrightHolder", fields.getOrDefault(SignOffRecord.PROVIDER, ""));
    if (fields.containsKey(SignOffRecord.PROVIDER)) {
      item.putArray("infoSources")
          .addObject()
          .put("name", fields.get(SignOffRecord.PROVIDER))
          .put("role", "provider");
    }
    for (String code : DeskFields.subjectsIn(fields)) {
      ObjectNode subject =
          item.withArrayProperty("subjects").addObject().put("uri", MEDIA_TOPIC + code);
      signOff.nameOfSubject(code).ifPresent(name -> subject.put("name", name));
    }
    String urgency = fields.getOrDefault("urgency", "");
    if (urgency.matches("[1-9]")) {
      item.put("urgency", Integer.parseInt(urgency));
    }
    if (fields.containsKey("headline")) {
      item.putArray("headlines")
          .addObject()
          .put("role", "main")
          .put("value", fields.get("headline"));
    }
    switch (signOff.kind()) {
      case UPDATE -> genre(item, signOff.kind()).put("name", "Update").put("uri", UPDATE_GENRE);
      case CORRECTION -> genre(item, signOff.kind()).put("name", "Correction");
      case RELEASE, HOLD, KILL -> {}
    }
    if (!text.isEmpty()) {
      item.putArray("bodies")
          .addObject()
          .put("contentType", "text/plain")
          .put("charCount", text.codePointCount(0, text.length()))
          .put("value", text);
    }
    if (!html.isEmpty()) {
      item.withArrayProperty("bodies")
          .addObject()
          .put("contentType", "text/html")
          .put("value", html);
    }
    return item;
  }

  private static ObjectNode genre(ObjectNode item, SignOffKind kind) {
    return item.putArray("genres").addObject().put("literal", kind.word());
  }

  static String statusOf(SignOffKind kind) {
    return switch (kind) {
      case RELEASE, UPDATE, CORRECTION -> "usable";
      case HOLD -> "withheld";
      case KILL -> "canceled";
    };
  }

  private static void putUnlessEmpty(ObjectNode item, String name, String value) {
    if (!value.isEmpty()) {
      item.put(name, value);
    }
  }
}
