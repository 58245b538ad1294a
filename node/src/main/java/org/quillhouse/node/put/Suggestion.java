package org.quillhouse.node.put;

import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.quillhouse.node.config.Json;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.history.History;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/// One wording of a suggestion, as the browser's `comment-codec.ts` writes it in annotations. Its
/// parts are made together or not at all.
///
/// @param thread the id of the suggestion's first wording
record Suggestion(String thread, List<SuggestedPart> parts) {
  private static final Pattern ID = Pattern.compile("(?s)([0-9a-f]{16}):(0|[1-9][0-9]{0,8}):(.+)");
  private static final int MAX_PARTS = 100;

  /// Empty unless the step with this id is one, and all its parts are here. Anybody may have
  /// written anything in any of them.
  static Optional<Suggestion> find(String id, History story) {
    try {
      Id step = parseId(id);
      JsonNode json = annotationAt(step, story);
      String kind = json.path("comment").stringValue("");
      if (!kind.equals("wording")) {
        // Until release 0.3, a suggestion was its own only part.
        return Optional.of(new Suggestion(id, List.of(SuggestedPart.read(json))))
            .filter(_ -> !kind.equals("part"));
      }
      String thread = json.path("thread").stringValue(id);
      List<Id> parts =
          json.required("parts").valueStream().map(it -> parseId(it.asString())).toList();
      String writer = parseId(thread).author().user();
      if (parts.isEmpty()
          || parts.size() > MAX_PARTS
          || !step.author().user().equals(writer)
          || !parts.stream().allMatch(it -> it.author().user().equals(writer))) {
        return Optional.empty();
      }
      return Optional.of(
          new Suggestion(
              thread,
              parts.stream().map(it -> SuggestedPart.read(annotationAt(it, story))).toList()));
    } catch (JacksonException | IllegalArgumentException | IndexOutOfBoundsException _) {
      return Optional.empty();
    }
  }

  private static JsonNode annotationAt(Id step, History story) {
    if (step.number() < story.count(step.author())
        && story.firstEditOf(step.author(), step.number(), step.number() + 1)
            instanceof Edit.Annotation annotation) {
      return Json.MAPPER.readTree(annotation.body());
    }
    throw new IllegalArgumentException("that is not an annotation");
  }

  /// Its parts in the order of `story`. Empty if any does not fit there, or two touch. O(story).
  Optional<List<SuggestedPart.Placed>> placedIn(TextSnapshot story) {
    List<SuggestedPart.Finder> finders = parts.stream().map(it -> it.new Finder()).toList();
    story.visitBody(
        story.version()::count,
        (characters, areVisible, _) -> {
          for (SuggestedPart.Finder finder : finders) {
            finder.pass(characters, areVisible ? 1 : 0);
          }
        });
    List<SuggestedPart.Placed> placed =
        finders.stream()
            .flatMap(it -> it.placedIn(story).stream())
            .sorted(Comparator.comparingInt(it -> it.change().at()))
            .toList();
    boolean areApart =
        IntStream.range(1, placed.size())
            .allMatch(at -> placed.get(at - 1).change().end() < placed.get(at).change().at());
    return Optional.of(placed).filter(_ -> placed.size() == parts.size() && areApart);
  }

  static Id parseId(String spelled) {
    Matcher parts = ID.matcher(spelled);
    if (!parts.matches()) {
      throw new IllegalArgumentException("that is not an id");
    }
    var author = new Author(parts.group(3), HexFormat.fromHexDigitsToLong(parts.group(1)));
    return new Id(author, Integer.parseInt(parts.group(2)));
  }
}
