package org.quillhouse.node.put;

import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.Json;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Unicode;
import org.quillhouse.text.history.History;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/// A proposed change, as the browser's `comment-codec.ts` writes it in an annotation. The passage
/// from `first` to `last` read `quote`, in which `change` is to be made.
///
/// @param left the character before the change, and `right` the one after. Each is null at that end
///   of the story, and in a suggestion of release 0.2.
record Suggestion(
    Id first,
    Id last,
    String quote,
    Splice change,
    @Nullable Id left,
    @Nullable Id right,
    SuggestedStyles styles) {
  private static final Pattern ID = Pattern.compile("(?s)([0-9a-f]{16}):(0|[1-9][0-9]{0,8}):(.+)");

  /// Empty unless the step with this id is one. Anybody may have written anything in either.
  static Optional<Suggestion> find(String id, History story) {
    try {
      Id step = parseId(id);
      if (story.count(step.author()) <= step.number()
          || !(story.firstEditOf(step.author(), step.number(), step.number() + 1)
              instanceof Edit.Annotation annotation)) {
        return Optional.empty();
      }
      JsonNode json = Json.MAPPER.readTree(annotation.body());
      String quote = json.required("quote").stringValue("");
      String text = json.required("text").stringValue("");
      int from = json.required("from").intValue();
      var change =
          new Splice(
              quote.codePointCount(0, from),
              quote.codePointCount(from, json.required("to").intValue()),
              text);
      return Optional.of(
              new Suggestion(
                  parseId(json.required("first").asString()),
                  parseId(json.required("last").asString()),
                  quote,
                  change,
                  json.has("left") ? parseId(json.required("left").asString()) : null,
                  json.has("right") ? parseId(json.required("right").asString()) : null,
                  SuggestedStyles.read(json, text)))
          .filter(_ ->
              Unicode.isWellFormed(text)
                  && change.end() <= quote.codePointCount(0, quote.length()));
    } catch (JacksonException | IllegalArgumentException | IndexOutOfBoundsException _) {
      return Optional.empty();
    }
  }

  String oldWords() {
    int from = quote.offsetByCodePoints(0, change.at());
    return quote.substring(from, quote.offsetByCodePoints(from, change.deleted()));
  }

  boolean reachesEnd() {
    return change.end() == quote.codePointCount(0, quote.length());
  }

  /// The change by its position in `story`, unless the passage reads otherwise there. A change that
  /// reaches an end of its passage was made at that end of the story, and must still be. O(story).
  Optional<Splice> placedIn(TextSnapshot story) {
    var passage = new Passage();
    story.visitBody(
        story.version()::count,
        (characters, areVisible, _) -> passage.pass(characters, areVisible ? 1 : 0, first, last));
    return passage.from >= 0
            && passage.from < passage.to
            && (change.at() > 0 || passage.from == 0)
            && (!reachesEnd() || passage.to == passage.position)
            && story.text(passage.from, passage.to).equals(quote)
        ? Optional.of(new Splice(passage.from + change.at(), change.deleted(), change.inserted()))
        : Optional.empty();
  }

  private static final class Passage {
    int from = -1;
    int to = -1;
    private int position;

    void pass(IdRange characters, int width, Id first, Id last) {
      if (holds(characters, first)) {
        from = position + width * (first.number() - characters.from());
      }
      if (holds(characters, last)) {
        to = position + width * (last.number() + 1 - characters.from());
      }
      position += width * characters.length();
    }

    private static boolean holds(IdRange range, Id id) {
      return range.from() <= id.number()
          && id.number() < range.to()
          && range.author().equals(id.author());
    }
  }

  private static Id parseId(String spelled) {
    Matcher parts = ID.matcher(spelled);
    if (!parts.matches()) {
      throw new IllegalArgumentException("that is not an id");
    }
    var author = new Author(parts.group(3), HexFormat.fromHexDigitsToLong(parts.group(1)));
    return new Id(author, Integer.parseInt(parts.group(2)));
  }
}
