package org.quillhouse.node.put;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.format.FormattedText;
import org.quillhouse.text.format.Mark;
import org.quillhouse.text.format.Span;
import org.quillhouse.text.format.Style;
import tools.jackson.databind.JsonNode;

/// The formatting that a [SuggestedPart]'s keys would have given. The editor works it out, by the
/// rule that it has for typing.
///
/// @param spans the inline styles of the new words, counted from their start. If null, they get
///   those of all the old words, or a raised 6 would become a plain 7.
/// @param paragraphs the style's name, or "", for each paragraph that the new words will be in
record SuggestedStyles(@Nullable List<Span> spans, List<String> paragraphs) {
  /// By positions in the text after the change.
  private record Restyle(int from, int to, Style style, @Nullable String value) {}

  /// @throws IllegalArgumentException if it names a style that words or paragraphs cannot have
  static SuggestedStyles read(JsonNode suggestion, String text) {
    var spans = new ArrayList<Span>();
    for (JsonNode span : suggestion.path("spans")) {
      String value = span.required("value").asString();
      Style style =
          Style.named(span.required("style").asString())
              .filter(it -> !it.isOfParagraphs() && it.takes(value))
              .orElseThrow(() -> new IllegalArgumentException("that is not an inline style"));
      int from = text.codePointCount(0, span.required("from").intValue());
      int to = text.codePointCount(0, span.required("to").intValue());
      spans.add(new Span(from, to, style, value));
    }
    return new SuggestedStyles(
        suggestion.hasNonNull("spans") ? spans : null,
        suggestion
            .path("paragraphs")
            .valueStream()
            .map(it -> it.isNull() ? "" : it.asString())
            .toList());
  }

  /// The marks that give each part its formatting, as the steps that follow the change. O(story).
  static List<IntFunction<Edit>> marksFor(
      AcceptedText accepted, TextSnapshot story, Author author) {
    var restyles = new ArrayList<Restyle>();
    List<SuggestedPart.Placed> parts = accepted.parts();
    boolean hasStyles =
        parts.stream()
            .map(it -> it.part().styles())
            .anyMatch(it -> it.spans != null || !it.paragraphs.isEmpty());
    if (hasStyles || !FormattedText.marksIn(story).isEmpty()) {
      FormattedText old = FormattedText.of(story);
      String text = accepted.madeOf(old.text());
      List<Style> inUse =
          FormattedText.marksIn(story).stream()
              .flatMap(it -> Mark.parse(it.value()).stream())
              .map(Mark::style)
              .filter(style -> !style.isOfParagraphs())
              .distinct()
              .toList();
      for (int part = 0; part < parts.size(); part++) {
        SuggestedStyles styles = parts.get(part).part().styles();
        int start = accepted.startOf(part);
        restyles.addAll(styles.ofWords(parts.get(part).change(), start, old, inUse));
        restyles.addAll(styles.ofParagraphs(parts.get(part).change(), start, text));
      }
      restyles.removeIf(it -> it.from >= it.to);
    }
    var steps = new ArrayList<IntFunction<Edit>>();
    if (restyles.isEmpty()) {
      return steps;
    }
    int[] ends = restyles.stream().flatMapToInt(it -> IntStream.of(it.from, it.to - 1)).toArray();
    var oldIds = story.charactersAt(IntStream.of(ends).map(accepted::oldPositionOf).toArray());
    for (Restyle restyle : restyles) {
      int index = steps.size();
      steps.add(number -> {
        IntFunction<Id> idOf =
            end ->
                accepted
                    .newCharacterAt(ends[end], number - index)
                    .or(() -> oldIds.get(end))
                    .orElseThrow();
        Id first = idOf.apply(2 * index);
        Id last = idOf.apply(2 * index + 1);
        String mark = new Mark(restyle.style, restyle.value, first, last, false, null).spelled();
        return new Edit.Field(author, number, null, Mark.FIELD, mark);
      });
    }
    return steps;
  }

  /// A neighbour's mark may grow over the new words, so each style in use is first taken off.
  private List<Restyle> ofWords(Splice change, int start, FormattedText old, List<Style> inUse) {
    int end = start + change.insertedLength();
    var restyles = new ArrayList<Restyle>();
    if (spans != null || change.deleted() > 0) {
      inUse.forEach(style -> restyles.add(new Restyle(start, end, style, null)));
    }
    for (Span span : spans == null ? old.spans() : spans) {
      if (spans != null) {
        restyles.add(
            new Restyle(start + span.from(), start + span.to(), span.style(), span.value()));
      } else if (change.deleted() > 0 && span.from() <= change.at() && change.end() <= span.to()) {
        restyles.add(new Restyle(start, end, span.style(), span.value()));
      }
    }
    return restyles;
  }

  /// @param text the story's after the change, in which the new words begin at `position`
  private List<Restyle> ofParagraphs(Splice change, int position, String text) {
    int start = text.offsetByCodePoints(0, position);
    int lineStart = text.lastIndexOf('\n', start - 1) + 1;
    int lineEnd = text.indexOf('\n', start + change.inserted().length());
    String[] lines =
        text.substring(lineStart, lineEnd < 0 ? text.length() : lineEnd).split("\n", -1);
    var restyles = new ArrayList<Restyle>();
    int from = text.codePointCount(0, lineStart);
    for (int line = 0; line < Math.min(lines.length, paragraphs.size()); line++) {
      int to = from + lines[line].codePointCount(0, lines[line].length());
      var style = Style.named(paragraphs.get(line)).filter(Style::isOfParagraphs);
      restyles.add(
          new Restyle(from, to, style.orElse(Style.SUBHEAD), style.isPresent() ? Style.ON : null));
      from = to + 1;
    }
    return restyles;
  }
}
