package org.quillhouse.node.put;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.quillhouse.node.api.WriteCount;
import org.quillhouse.node.config.TextHash;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.topics.MediaTopics;
import org.quillhouse.sync.DeskFields;
import org.quillhouse.sync.EmbargoTime;
import org.quillhouse.sync.Embargoes;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.SourceFields;
import org.quillhouse.sync.StoryState;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Unicode;
import org.quillhouse.text.history.History;
import tools.jackson.databind.JsonNode;

/// The body of `PATCH .../fields`: a JSON object of the fields to set. Null or an empty string
/// clears one, and `subjects` is the whole list of codes.
record FieldChanges(JsonNode body) {
  private static final String SUBJECTS = "subjects";

  /// An import's, as an export names it. It often has the headline's words, which may have to go.
  private static final String URI = "uri";

  private static final List<String> NAMES =
      List.of(
          DeskFields.DESK,
          DeskFields.ASSIGNEE,
          DeskFields.LANGUAGE,
          "slug",
          "byline",
          "dateline",
          "urgency",
          Embargoes.FIELD);
  private static final int MAX_LENGTH = 200;
  static final int MAX_SUBJECTS = 50;

  /// What a GET gives, and a PATCH takes.
  static Map<String, Object> viewOf(History saved) {
    Map<String, String> fields = Embargoes.fieldsOf(saved);
    var view = new LinkedHashMap<String, Object>();
    NAMES.forEach(it -> view.put(it, fields.getOrDefault(it, "")));
    view.put(SUBJECTS, DeskFields.subjectsIn(fields));
    view.put(StoryState.FIELD, StoryState.of(saved).toString());
    return view;
  }

  /// The entity tag of that view. It names the changes, and not the values, so an old tag never
  /// fits again.
  static String tagOf(History saved, WriteCount count) {
    return count.tag(digestOf(saved.fieldChanges().stream()));
  }

  /// The part of a tag that names these changes of a story's fields.
  static String digestOf(Stream<Edit.Field> fieldChanges) {
    List<String> changes =
        fieldChanges
            .filter(it -> NAMES.contains(it.name()) || StoryState.mayBeChangedBy(it))
            .map(StoryState::idOf)
            .sorted()
            .toList();
    return TextHash.sha256(changes.toString());
  }

  /// The member of that view which shows a field.
  static String memberOf(String field) {
    if (field.equals(SourceFields.URI)) {
      return URI;
    }
    return field.startsWith(DeskFields.SUBJECT) ? SUBJECTS : field;
  }

  /// The fields that must change, if the story has `present`.
  ///
  /// @throws HttpProblem 400 for an unknown field or a bad value
  SortedMap<String, String> against(Map<String, String> present) {
    check(body.isObject(), "The body is a JSON object.");
    var wanted = new TreeMap<String, String>();
    body.forEachEntry((name, value) -> {
      if (name.equals(SUBJECTS)) {
        check(
            (value.isArray() || value.isNull()) && value.size() <= MAX_SUBJECTS,
            "The subjects are a list of at most " + MAX_SUBJECTS + " codes.");
        DeskFields.subjectsIn(present).forEach(it -> wanted.put(DeskFields.SUBJECT + it, ""));
        value.forEach(
            it -> wanted.put(DeskFields.SUBJECT + MediaTopics.codeOf(it.stringValue("")), "yes"));
      } else if (name.equals(URI)) {
        check(
            value.isNull() || value.stringValue("?").isEmpty(),
            "An import's uri can only be cleared.");
        wanted.put(SourceFields.URI, "");
      } else if (!name.equals(StoryState.FIELD)) {
        check(
            NAMES.contains(name),
            "The fields are " + String.join(", ", NAMES) + ", subjects and state.");
        check(value.isString() || value.isNull(), "The " + name + " is a string.");
        wanted.put(name, value.isNull() ? "" : value.stringValue());
        check(name, value.isNull() ? "" : value.stringValue(), MAX_LENGTH);
      }
    });
    wanted.entrySet().removeIf(it -> it.getValue().equals(present.getOrDefault(it.getKey(), "")));
    return wanted;
  }

  /// The values of the field `state` that give the story the state that is asked for: a hand-in, or
  /// one that takes back each hand-in that stands.
  ///
  /// @throws HttpProblem 400 for an unknown state, and 409 if that takes or lifts a spike
  List<String> statesFor(History saved) {
    String wanted = body.path(StoryState.FIELD).asString("");
    StoryState present = StoryState.of(saved);
    if (!body.has(StoryState.FIELD) || wanted.equals(present.toString())) {
      return List.of();
    }
    check(wanted.matches("draft|ready|spiked"), "The state is draft or ready.");
    if (present == StoryState.SPIKED || wanted.equals(StoryState.SPIKED.toString())) {
      throw new HttpProblem(
          409, "Nothing was changed: a story is spiked, and brought back, in the editor.");
    }
    var states = new StoryState.Reader();
    saved.fieldChanges().forEach(states::add);
    return present == StoryState.DRAFT
        ? List.of(wanted)
        : saved.fieldChanges().stream()
            .filter(states::stands)
            .map(it -> StoryState.takeBack(new Id(it.author(), it.number())))
            .toList();
  }

  /// Each edit names the value that it replaces, and so wins over it.
  static List<Edit> editsFor(
      List<Map.Entry<String, String>> wanted,
      History saved,
      Id opening,
      CausalStamp first,
      WriteRecord record) {
    Author author = opening.author();
    var edits = new ArrayList<Edit>();
    CausalStamp whole = first.covering(1 + wanted.size());
    edits.add(new Edit.Field(author, opening.number() + 1, whole, PutField.NAME, record.spelled()));
    wanted.forEach(change -> {
      String name = change.getKey();
      List<Id> saw =
          Stream.ofNullable(saved.field(name))
              .filter(it -> !it.author().equals(author))
              .map(it -> new Id(it.author(), it.number()))
              .toList();
      edits.add(
          new Edit.Field(
              author,
              edits.getLast().end(),
              new CausalStamp(first.epochSeconds(), saw),
              name,
              change.getValue()));
    });
    return edits;
  }

  /// @throws HttpProblem 400 unless the field may have this value
  static void check(String name, String value, int maxLength) {
    check(
        value.length() <= maxLength
            && Unicode.isWellFormed(value)
            && value.chars().noneMatch(Character::isISOControl),
        "The "
            + name
            + " is one line of at most "
            + maxLength
            + " characters, and no control character.");
    switch (value.isEmpty() ? "" : name) {
      case "urgency" -> check(value.matches("[1-9]"), "The urgency is from 1 to 9.");
      case DeskFields.LANGUAGE ->
          check(DeskFields.isLanguageTag(value), "The language is a tag such as en or pt-BR.");
      case Embargoes.FIELD ->
          check(EmbargoTime.mayBeEntered(value), "Nothing was changed: " + EmbargoTime.RULE + ".");
      default -> {}
    }
  }

  private static void check(boolean isSo, String rule) {
    if (!isSo) {
      throw HttpProblem.badRequest(rule);
    }
  }
}
