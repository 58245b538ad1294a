package org.quillhouse.node.ninjs;

import java.util.List;
import org.quillhouse.sync.DeskFields;
import org.quillhouse.sync.Embargoes;
import org.quillhouse.sync.SourceFields;

/// Where ninjs has each of a story's fields.
public final class NinjsNames {
  record Property(String name, String field) {}

  /// Those that are strings.
  static final List<Property> STRINGS =
      List.of(
          new Property("uri", SourceFields.URI),
          new Property("firstCreated", SourceFields.CREATED),
          new Property("versionCreated", SourceFields.CHANGED),
          new Property("pubStatus", SourceFields.STATUS),
          new Property("embargoedUntil", Embargoes.FIELD),
          new Property("language", DeskFields.LANGUAGE),
          new Property("slugline", "slug"),
          new Property("by", "byline"),
          new Property("located", "dateline"),
          new Property("edNote", "note"));

  /// Begins the role of each of the `descriptions` that holds what ninjs has no property for. Its
  /// schema allows no others.
  static final String OWN_ROLE = "quillhouse:";

  static final List<String> OWN_FIELDS = List.of(DeskFields.DESK, DeskFields.ASSIGNEE);
  static final String STATE = "state";
  static final String ACCESS = "access";

  /// The access of a story that all staff may use, though its id is a private one.
  static final String OPENED = "open";

  /// Comes before the name of a field whose value is as a laptop wrote it.
  static final String UNCHECKED = "field:";

  static final String MEDIA_TOPIC = "http://cv.iptc.org/newscodes/mediatopic/";

  /// Whether ninjs has a place for it.
  public static boolean isExported(String field) {
    return field.equals("headline")
        || field.equals("urgency")
        || field.matches(DeskFields.SUBJECT + "[0-9]{8}")
        || OWN_FIELDS.contains(field)
        || STRINGS.stream().anyMatch(it -> it.field.equals(field));
  }

  private NinjsNames() {}
}
