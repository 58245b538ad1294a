package org.quillhouse.text.format;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/// Writes a [FormattedText] as an HTML fragment, with the same bytes as the browser's `html.ts`.
/// Sign-offs keep hashes of this, so the bytes for a given text and spans must never change.
public final class Html {
  /// The tags around a run of paragraphs of one style, and around each of them.
  private record Block(String group, String open, String close) {
    static final Block PLAIN = new Block("", "<p>", "</p>");
  }

  private static final Map<Style, Block> BLOCKS =
      Map.of(
          Style.SUBHEAD, new Block("", "<h2>", "</h2>"),
          Style.BULLET, new Block("ul", "<li>", "</li>"),
          Style.NUMBER, new Block("ol", "<li>", "</li>"),
          Style.ROW, new Block("table", "<tr><td>", "</td></tr>"));
  private static final Map<Style, String> TAGS =
      Map.of(Style.LINK, "a", Style.BOLD, "strong", Style.ITALIC, "em", Style.SUPERSCRIPT, "sup");

  private static final int SLICE_UNITS = 16 << 10;

  private final FormattedText story;
  private final int from;
  private final int to;

  /// Null while it is only being measured.
  private final @Nullable Consumer<String> out;

  private final StringBuilder slice = new StringBuilder();
  private final Map<Style, Span> active = new EnumMap<>(Style.class);
  private final List<Span> open = new ArrayList<>();
  private int nextSpan;
  private long length;
  private String openGroup = "";
  private @Nullable Style lastStyle;
  private int lastEnd;
  private int placeInGroup;
  private @Nullable Span lastLink;
  private String lastLinkTag = "";

  private Html(FormattedText story, int from, int to, @Nullable Consumer<String> out) {
    this.story = story;
    this.from = from;
    this.to = to;
    this.out = out;
  }

  public static String of(FormattedText story) {
    return of(story, 0, Integer.MAX_VALUE, _ -> {});
  }

  /// The part from `from` up to `to`. A list that it cuts keeps its numbers.
  ///
  /// @param check is first told the length, and may throw. A link is written again in each of its
  ///   paragraphs, so that can be a thousand times the text's.
  public static String of(FormattedText story, int from, int to, LongConsumer check) {
    long length = new Html(story, from, to, null).write();
    check.accept(length);
    var out = new StringBuilder(Math.toIntExact(length));
    var _ = new Html(story, from, to, out::append).write();
    return out.toString();
  }

  /// In UTF-16 units.
  public static long lengthOf(FormattedText story) {
    return new Html(story, 0, Integer.MAX_VALUE, null).write();
  }

  /// Gives all of it in short slices of whole characters, and keeps none.
  public static void forEachSlice(FormattedText story, Consumer<String> action) {
    var _ = new Html(story, 0, Integer.MAX_VALUE, action).write();
  }

  private long write() {
    Paragraph.forEachIn(story.text(), this::writeParagraph);
    closeGroup();
    flushOver(0);
    return length;
  }

  private void writeParagraph(Paragraph paragraph) {
    advanceTo(paragraph.from());
    Style style = active.keySet().stream().filter(Style::isOfParagraphs).findAny().orElse(null);
    int wordsEnd = paragraph.to() - (story.text().charAt(paragraph.end() - 1) == '\r' ? 1 : 0);
    if (wordsEnd == paragraph.from()) {
      return;
    }
    boolean continues = style == lastStyle && paragraph.from() == lastEnd + 1;
    placeInGroup = continues ? placeInGroup + 1 : 1;
    lastStyle = style;
    lastEnd = paragraph.to();
    int start = Math.max(from, paragraph.from());
    int end = Math.min(to, wordsEnd);
    if (start >= end) {
      return;
    }
    Block block = style == null ? Block.PLAIN : BLOCKS.getOrDefault(style, Block.PLAIN);
    if (!continues) {
      closeGroup();
    }
    append(length == 0 ? "" : "\n");
    if (!block.group.equals(openGroup)) {
      openGroup = block.group;
      boolean isCut = style == Style.NUMBER && placeInGroup > 1;
      append("<" + openGroup + (isCut ? " start=\"" + placeInGroup + "\">" : ">"));
    }
    append(block.open);
    int index = story.text().offsetByCodePoints(paragraph.start(), start - paragraph.from());
    writeWords(start, end, index, style == Style.ROW);
    append(block.close);
  }

  private void writeWords(int start, int end, int firstIndex, boolean hasCells) {
    String text = story.text();
    int index = firstIndex;
    for (int at = start, nextChange = start; at < end; at++) {
      int point = text.codePointAt(index);
      index += Character.charCount(point);
      if (hasCells && point == '\t') {
        closeTagsFrom(0);
        append("</td><td>");
        nextChange = at + 1;
        continue;
      }
      if (at >= nextChange) {
        nextChange = changeTags(at);
      }
      switch (point) {
        case '&' -> append("&amp;");
        case '<' -> append("&lt;");
        case '>' -> append("&gt;");
        default -> append(point);
      }
    }
    closeTagsFrom(0);
  }

  /// Returns the position at which the tags next change.
  private int changeTags(int at) {
    advanceTo(at);
    List<Span> wanted =
        active.values().stream().filter(it -> !it.style().isOfParagraphs()).toList();
    int same = 0;
    while (same < Math.min(open.size(), wanted.size()) && open.get(same).equals(wanted.get(same))) {
      same++;
    }
    closeTagsFrom(same);
    for (Span span : wanted.subList(same, wanted.size())) {
      append(span.style() == Style.LINK ? tagOf(span) : "<" + TAGS.get(span.style()) + ">");
      open.add(span);
    }
    List<Span> spans = story.spans();
    int nextStart = nextSpan < spans.size() ? spans.get(nextSpan).from() : Integer.MAX_VALUE;
    return wanted.stream().mapToInt(Span::to).reduce(nextStart, Math::min);
  }

  /// A link is written again in each of its paragraphs, and measuring that must take little time.
  private String tagOf(Span link) {
    if (!link.equals(lastLink)) {
      lastLink = link;
      lastLinkTag = "<a href=\"" + quoted(link.value()) + "\">";
    }
    return lastLinkTag;
  }

  private void advanceTo(int at) {
    List<Span> spans = story.spans();
    for (; nextSpan < spans.size() && spans.get(nextSpan).from() <= at; nextSpan++) {
      active.put(spans.get(nextSpan).style(), spans.get(nextSpan));
    }
    active.values().removeIf(it -> it.to() <= at);
  }

  private void closeTagsFrom(int depth) {
    while (open.size() > depth) {
      append("</" + TAGS.get(open.removeLast().style()) + ">");
    }
  }

  private void closeGroup() {
    append(openGroup.isEmpty() ? "" : "</" + openGroup + ">");
    openGroup = "";
  }

  private static String quoted(String address) {
    return address
        .replace("&", "&amp;")
        .replace("<", "&lt;")
        .replace(">", "&gt;")
        .replace("\"", "&quot;");
  }

  private void append(String markup) {
    length += markup.length();
    if (out != null) {
      slice.append(markup);
      flushOver(SLICE_UNITS);
    }
  }

  private void append(int point) {
    length += Character.charCount(point);
    if (out != null) {
      slice.appendCodePoint(point);
      flushOver(SLICE_UNITS);
    }
  }

  private void flushOver(int units) {
    if (out != null && slice.length() > units) {
      out.accept(slice.toString());
      slice.setLength(0);
    }
  }
}
