package org.quillhouse.text.format;

import org.jspecify.annotations.Nullable;

/// Gives the characters from `from` up to `to` a style. It is a [Mark] by positions.
///
/// @param value as in a [Span], or null to take the style off
public record Restyle(int from, int to, Style style, @Nullable String value) {
  public static Restyle giving(Span span) {
    return new Restyle(span.from(), span.to(), span.style(), span.value());
  }
}
