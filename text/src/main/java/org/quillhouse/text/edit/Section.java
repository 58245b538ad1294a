package org.quillhouse.text.edit;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/// One of a story's three texts. Each is a tree of characters with a root of its own, and all three
/// share one `History`, so one version covers them. Only an insert at a root names its section:
/// every other character is in its parent's.
///
/// The order of the constants is part of the encoding.
public enum Section {
  BODY,
  HEADLINE,
  /// The note to editors, which goes to clients with the story.
  NOTE;

  /// The most characters of a headline or a note that can go to the wire. Nothing stops a text from
  /// growing longer, since edits that were made apart are always merged.
  public static final int MAX_FIELD_LENGTH = 4_000;

  public static final int COUNT = 3;
  private static final Section[] ALL = values();
  private static final Pattern LINE_BREAK = Pattern.compile("\\R");

  /// Sections share one `PieceTree`, and their left depths start this many bits apart. So a piece's
  /// depth says which section it is in, and nothing more is stored or looked up.
  private static final int DEPTH_BITS = 28;

  /// The section that is read and set as the field `name`, if there is one.
  public static Optional<Section> ofField(String name) {
    return Stream.of(HEADLINE, NOTE).filter(it -> it.fieldName().equals(name)).findAny();
  }

  /// `headline` or `note`: its name among the fields that a script or a wire client sees.
  public String fieldName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /// Why `text` could not go to the wire as the headline or the note, if it could not.
  public Optional<String> problemWith(String text) {
    if (text.codePointCount(0, text.length()) > MAX_FIELD_LENGTH) {
      return Optional.of("the " + fieldName() + " is longer than 4,000 characters");
    }
    return this == HEADLINE && LINE_BREAK.matcher(text).find()
        ? Optional.of("the headline has a line break")
        : Optional.empty();
  }

  /// @throws IllegalArgumentException if no section has that number
  public static Section numbered(int number) {
    Preconditions.checkArgument(0 <= number && number < COUNT, "there is no such section");
    return ALL[number];
  }

  /// The section of a piece that has this left depth.
  public static Section atDepth(int leftDepth) {
    return ALL[leftDepth >>> DEPTH_BITS];
  }

  /// The left depth of this section's root.
  public int rootDepth() {
    return number() << DEPTH_BITS;
  }

  @SuppressWarnings("EnumOrdinal")
  public // The encoding fixes the order.
  int number() {
    return ordinal();
  }
}
