package org.quillhouse.node.ninjs;

import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.sync.DeskFields;
import org.quillhouse.sync.SourceFields;
import org.quillhouse.sync.StoryState;
import org.quillhouse.sync.node.access.AccessList;
import org.quillhouse.text.edit.Unicode;
import org.quillhouse.text.format.FormattedText;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/// Reads one ninjs 3.1 document. **Each part is kept, or named as dropped, or the whole is
/// refused.** It leaves the values of the desk's own fields to its caller. Used once.
public final class NinjsReader {
  /// A body may have any number of unknown properties and tags.
  private static final int MAX_DROPPED = 100;

  /// Earlier versions spell these so. Dropping one would lose the words, or an embargo.
  private static final List<String> OF_EARLIER_NINJS =
      List.of(
          "embargoed",
          "embargoeduntil",
          "pubstatus",
          "headline",
          "body_html",
          "body_text",
          "body_xhtml",
          "ednote",
          "contenttype",
          "charcount",
          "wordcount",
          "versioncreated",
          "firstcreated");

  private static final Pattern TOPIC =
      Pattern.compile("(?:https?://cv\\.iptc\\.org/newscodes/mediatopic/|medtop:)([0-9]{8})");

  /// The editor shows no status, so the note says it. That also goes out with any sign-off.
  private static final Map<String, String> WARNINGS =
      Map.of(
          "withheld", "Its source has put this story on hold.",
          "canceled", "Its source has killed this story.");

  public record Read(WholeStory story, SortedSet<String> dropped) {}

  private final SortedMap<String, String> fields = new TreeMap<>();
  private final SortedMap<String, String> uncheckedFields = new TreeMap<>();
  private final SortedSet<String> dropped = new TreeSet<>();
  private StoryState state = StoryState.DRAFT;
  private Optional<AccessList> access = Optional.empty();
  private boolean isOpened;

  private NinjsReader() {}

  /// For a platform thread, on which its cost can be measured.
  ///
  /// @param reserve is told how many bytes the HTML takes so far, and may throw
  /// @throws HttpProblem 400, which names the cause, or 413
  public static Read read(JsonNode item, LongConsumer reserve) {
    return new NinjsReader().readItem(item, new ReadingCost(reserve));
  }

  /// The access list of a document that has been read before. It reads no text.
  public static Optional<AccessList> accessOf(JsonNode item) {
    var reader = new NinjsReader();
    item.path("descriptions").forEach(reader::readDescription);
    return reader.access;
  }

  private Read readItem(JsonNode item, ReadingCost cost) {
    check(item.isObject(), "A story is one JSON object, in ninjs 3.1.");
    item.forEachEntry((name, value) -> {
      if (!value.isNull()) {
        readProperty(name, value);
      }
    });
    var texts = new NinjsTexts(NinjsWriter.mayHaveWritten(item), cost, this::drop);
    set("headline", texts.headlineIn(objectsIn("headlines", item.path("headlines"))));
    FormattedText body = texts.bodyIn(objectsIn("bodies", item.path("bodies")));
    check(
        !body.text().isEmpty() || !fields.isEmpty() || !uncheckedFields.isEmpty(),
        "This has none of the properties of ninjs 3.1 that a story can hold, such as bodies.");
    checkSource();
    fields.remove(DeskFields.LANGUAGE, "und");
    return new Read(
        new WholeStory(body, fields, uncheckedFields, state, access, isOpened), dropped);
  }

  private void readProperty(String name, JsonNode value) {
    checkIsOfThisNinjs(name);
    switch (name) {
      case "standard" ->
          check(
              !value.path("version").asString("").matches("[12](\\..*)?")
                  || !value.path("name").asString("ninjs").equalsIgnoreCase("ninjs"),
              "Its standard says that this is ninjs 1 or 2. Convert the story to ninjs 3.1.");
      case "headlines", "bodies" -> {}
      case "type" -> dropUnless(value.asString("").equals("text"), name);
      case "urgency" -> {
        check(value.isInt(), "The urgency is a number from 1 to 9.");
        set(name, value.asString());
      }
      case "subjects" -> objectsIn(name, value).forEach(this::readSubject);
      case "descriptions" -> objectsIn(name, value).forEach(this::readDescription);
      default ->
          NinjsNames.STRINGS.stream()
              .filter(it -> it.name().equals(name))
              .findAny()
              .ifPresentOrElse(
                  it -> set(it.field(), stringIn(name, value)), () -> dropUnknown(name));
    }
  }

  /// One that is only in other capitals or with other dashes could be an embargo.
  private void dropUnknown(String name) {
    String letters = name.replaceAll("[-_]", "");
    for (String known : List.of("embargoedUntil", "pubStatus", "bodies")) {
      check(!known.equalsIgnoreCase(letters), "In ninjs 3.1, \"" + name + "\" is " + known + ".");
    }
    drop(name);
  }

  private void readSubject(JsonNode subject) {
    Matcher topic = TOPIC.matcher(subject.path("uri").asString(""));
    if (topic.matches()) {
      set(DeskFields.SUBJECT + topic.group(1), "yes");
    } else {
      drop("subjects that are no Media Topics");
    }
  }

  private void readDescription(JsonNode description) {
    String role = description.path("role").asString("");
    if (!role.startsWith(NinjsNames.OWN_ROLE)) {
      drop("descriptions");
      return;
    }
    String name = role.substring(NinjsNames.OWN_ROLE.length());
    if (name.startsWith(NinjsNames.UNCHECKED)) {
      String field = name.substring(NinjsNames.UNCHECKED.length());
      String value = writtenIn(role, description.path("value"));
      check(
          NinjsNames.isExported(field) && !value.isEmpty(),
          "A role that begins with quillhouse:field: names a story's field, and has a value.");
      uncheckedFields.put(field, value);
      return;
    }
    String value = stringIn(role, description.path("value"));
    switch (name) {
      case NinjsNames.STATE ->
          state =
              Stream.of(StoryState.values())
                  .filter(it -> it.toString().equals(value))
                  .findAny()
                  .orElseThrow(
                      () -> HttpProblem.badRequest("The state is draft, ready or spiked."));
      case NinjsNames.ACCESS -> {
        check(access.isEmpty() && !isOpened, "A story has one description of its access.");
        isOpened = value.equals(NinjsNames.OPENED);
        access = isOpened ? Optional.empty() : Optional.of(accessIn(value));
      }
      default -> {
        check(
            NinjsNames.OWN_FIELDS.contains(name),
            "A role that begins with quillhouse: ends with desk, assignee, state or access.");
        set(name, value);
      }
    }
  }

  private static AccessList accessIn(String json) {
    try {
      AccessList list = Json.MAPPER.readValue(json, AccessList.class);
      if (list != null) {
        return list;
      }
    } catch (JacksonException _) {
      // It is refused below.
    }
    throw HttpProblem.badRequest("An access list is JSON with the members users and groups.");
  }

  /// Whether a field's own property of ninjs would be read as that very value. This leaves the
  /// desk's own rules to its caller.
  public static boolean keeps(String field, String value) {
    return !value.contains("\r")
        && switch (field) {
          case SourceFields.CREATED, SourceFields.CHANGED -> isTime(value);
          case SourceFields.STATUS -> value.equals("usable") || WARNINGS.containsKey(value);
          case DeskFields.LANGUAGE -> !value.equals("und");
          default -> true;
        };
  }

  private static boolean isTime(String value) {
    try {
      var _ = OffsetDateTime.parse(value);
      return true;
    } catch (DateTimeParseException _) {
      return false;
    }
  }

  private void checkSource() {
    for (String date : List.of(SourceFields.CREATED, SourceFields.CHANGED)) {
      check(
          !fields.containsKey(date) || isTime(fields.get(date)),
          "firstCreated and versionCreated are times such as 2031-05-01T06:00:00Z.");
    }
    String status = fields.getOrDefault(SourceFields.STATUS, "usable");
    String warning = WARNINGS.get(status);
    check(
        warning != null || status.equals("usable"),
        "The pubStatus is usable, withheld or canceled.");
    if (warning != null && !uncheckedFields.containsKey("note")) {
      fields.merge(
          "note", warning, (note, _) -> note.contains(warning) ? note : warning + " " + note);
    }
  }

  static void checkIsOfThisNinjs(String name) {
    check(
        !OF_EARLIER_NINJS.contains(name),
        "\"" + name + "\" is of ninjs 1 or 2. Convert the story to ninjs 3.1.");
  }

  private static List<JsonNode> objectsIn(String name, JsonNode list) {
    check(
        list.isMissingNode()
            || list.isNull()
            || (list.isArray() && list.valueStream().allMatch(JsonNode::isObject)),
        name + " is a list of objects.");
    return list.valueStream().toList();
  }

  /// With a line feed for each kind of line break.
  static String stringIn(String name, JsonNode value) {
    return writtenIn(name, value).replace("\r\n", "\n").replace('\r', '\n');
  }

  static String writtenIn(String name, JsonNode value) {
    check(
        value.isString() && Unicode.isWellFormed(value.stringValue()),
        name + " is a string of whole characters.");
    return value.stringValue();
  }

  private void set(String field, String value) {
    if (!value.isEmpty()) {
      fields.put(field, value);
    }
  }

  private void dropUnless(boolean isKept, String part) {
    if (!isKept) {
      drop(part);
    }
  }

  private void drop(String part) {
    if (dropped.contains(part)) {
      return;
    }
    String name =
        part.codePoints()
            .limit(MAX_DROPPED)
            .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
            .toString();
    dropped.add(dropped.size() < MAX_DROPPED ? name : "…and more");
  }

  static void check(boolean isSo, String rule) {
    if (!isSo) {
      throw HttpProblem.badRequest(rule);
    }
  }
}
