package org.quillhouse.text.format;

import java.util.function.Consumer;

/// The characters between two line breaks: `from` and `to` in code points, and `start` and `end` in
/// UTF-16 units.
record Paragraph(int from, int to, int start, int end) {
  /// Leaves out the empty ones.
  static void forEachIn(String text, Consumer<Paragraph> visitor) {
    for (int start = 0, from = 0; start < text.length(); ) {
      int lineBreak = text.indexOf('\n', start);
      int end = lineBreak < 0 ? text.length() : lineBreak;
      int to = from + text.codePointCount(start, end);
      if (from < to) {
        visitor.accept(new Paragraph(from, to, start, end));
      }
      start = end + 1;
      from = to + 1;
    }
  }
}
