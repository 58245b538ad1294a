package org.quillhouse.text.format;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/// What words or paragraphs can be made. Inline styles are listed from the outermost in HTML.
public enum Style {
  LINK,
  BOLD,
  ITALIC,
  SUPERSCRIPT,
  SUBHEAD,
  BULLET,
  NUMBER,
  /// A table's row, with tabs between its cells.
  ROW;

  /// The value of every style but a link, whose value is its address.
  public static final String ON = "+";

  public static final int MAX_ADDRESS_LENGTH = 2_000;

  /// It lists the spaces and invisible characters, since Java's and browsers' classes may differ.
  private static final Pattern ADDRESS =
      Pattern.compile(
          "(?i:https?://|mailto:|tel:)"
              + "[^\\x00-\\x20\\x7f-\\xa0\\xad\\u061c\\u2000-\\u200f\\u2028-\\u202f\\u205f-\\u206f\\ufeff]+");

  public static Optional<Style> named(String word) {
    return Stream.of(values()).filter(it -> it.word.equals(word)).findAny();
  }

  private final String word = name().toLowerCase(Locale.ROOT);

  public String word() {
    return word;
  }

  /// A paragraph has at most one of these.
  public boolean isOfParagraphs() {
    return compareTo(SUBHEAD) >= 0;
  }

  /// Whether words that are typed at its end take it too.
  public boolean grows() {
    return this != LINK && this != SUPERSCRIPT;
  }

  public boolean takes(String value) {
    return this == LINK
        ? value.length() <= MAX_ADDRESS_LENGTH && ADDRESS.matcher(value).matches()
        : value.equals(ON);
  }
}
