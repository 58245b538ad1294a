package org.quillhouse.text;

/// One of a story's three texts. Each is a tree of characters with a root of its own, and all three
/// share one [History], so one version covers them. Only an insert at a root names its section:
/// every other character is in its parent's.
///
/// The order of the constants is part of the encoding.
public enum Section {
  BODY,
  HEADLINE,
  /// The note to editors, which goes to clients with the story.
  NOTE;

  static final int COUNT = 3;
  private static final Section[] ALL = values();

  /// Sections share one [PieceTree], and their left depths start this many bits apart. So a piece's
  /// depth says which section it is in, and nothing more is stored or looked up.
  private static final int DEPTH_BITS = 28;

  /// @throws IllegalArgumentException if no section has that number
  static Section numbered(int number) {
    Checks.checkArgument(0 <= number && number < COUNT, "there is no such section");
    return ALL[number];
  }

  /// The section of a piece that has this left depth.
  static Section atDepth(int leftDepth) {
    return ALL[leftDepth >>> DEPTH_BITS];
  }

  /// The left depth of this section's root.
  int rootDepth() {
    return number() << DEPTH_BITS;
  }

  @SuppressWarnings("EnumOrdinal") // The encoding fixes the order.
  int number() {
    return ordinal();
  }
}
