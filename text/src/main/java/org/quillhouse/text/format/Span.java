package org.quillhouse.text.format;

/// The characters from `from` up to `to` have this style. Positions count code points.
///
/// @param value a link's address, or else [Style#ON]
public record Span(int from, int to, Style style, String value) {
  Span between(int start, int end) {
    return new Span(start, end, style, value);
  }
}
