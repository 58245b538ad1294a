package org.quillhouse.node.put;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Unicode;
import tools.jackson.databind.JsonNode;

/// A proposed change to one place. The passage from `first` to `last` read `quote`, in which
/// `change` is to be made.
///
/// @param left the character before the change, and `right` the one after. Each is null at that end
///   of the story, and in a suggestion of release 0.2.
/// @param runs which of the new characters were moved here, as the editor wrote that, or null
record SuggestedPart(
    Id first,
    Id last,
    String quote,
    Splice change,
    @Nullable Id left,
    @Nullable Id right,
    SuggestedStyles styles,
    @Nullable JsonNode runs) {

  /// @throws IllegalArgumentException or another unchecked exception, if it is not one
  static SuggestedPart read(JsonNode json) {
    String quote = json.required("quote").stringValue("");
    String text = json.required("text").stringValue("");
    int from = json.required("from").intValue();
    var change =
        new Splice(
            quote.codePointCount(0, from),
            quote.codePointCount(from, json.required("to").intValue()),
            text);
    if (!Unicode.isWellFormed(text) || change.end() > quote.codePointCount(0, quote.length())) {
      throw new IllegalArgumentException("that is not a change of whole characters");
    }
    return new SuggestedPart(
        Suggestion.parseId(json.required("first").asString()),
        Suggestion.parseId(json.required("last").asString()),
        quote,
        change,
        json.has("left") ? Suggestion.parseId(json.required("left").asString()) : null,
        json.has("right") ? Suggestion.parseId(json.required("right").asString()) : null,
        SuggestedStyles.read(json, text),
        json.get("runs"));
  }

  String oldWords() {
    int from = quote.offsetByCodePoints(0, change.at());
    return quote.substring(from, quote.offsetByCodePoints(from, change.deleted()));
  }

  boolean reachesEnd() {
    return change.end() == quote.codePointCount(0, quote.length());
  }

  /// Finds its passage, as it is shown each run of a story's characters in turn.
  final class Finder {
    private int from = -1;
    private int to = -1;
    private int position;

    void pass(IdRange characters, int width) {
      if (holds(characters, first)) {
        from = position + width * (first.number() - characters.from());
      }
      if (holds(characters, last)) {
        to = position + width * (last.number() + 1 - characters.from());
      }
      position += width * characters.length();
    }

    /// The change by its position in `story`, unless the passage reads otherwise there. A change
    /// that reaches an end of its passage was made at that end of the story, and must still be.
    Optional<Placed> placedIn(TextSnapshot story) {
      return from >= 0
              && from < to
              && (change.at() > 0 || from == 0)
              && (!reachesEnd() || to == position)
              && story.text(from, to).equals(quote)
          ? Optional.of(
              new Placed(
                  SuggestedPart.this,
                  new Splice(from + change.at(), change.deleted(), change.inserted())))
          : Optional.empty();
    }

    private static boolean holds(IdRange range, Id id) {
      return range.from() <= id.number()
          && id.number() < range.to()
          && range.author().equals(id.author());
    }
  }

  /// @param change by its position in a story
  record Placed(SuggestedPart part, Splice change) {}
}
