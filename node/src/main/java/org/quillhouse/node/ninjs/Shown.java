package org.quillhouse.node.ninjs;

import java.util.ArrayList;
import java.util.List;
import org.jsoup.nodes.Element;
import org.jspecify.annotations.Nullable;

/// A part of a page that a browser shows. [ShownPage] builds the tree, and [HtmlWalk] writes it.
sealed interface Shown {
  /// Whether it has a letter, which here is any character but a space or an invisible mark.
  boolean hasWords();

  static boolean isLetter(int character) {
    return !Character.isWhitespace(character)
        && !Character.isSpaceChar(character)
        && Character.getType(character) != Character.FORMAT;
  }

  enum Display {
    INLINE,
    BLOCK,
    ITEM,
    TABLE,
    CAPTION,
    LAST_CAPTION,
    HEAD_ROWS,
    ROWS,
    FOOT_ROWS,
    ROW,
    CELL
  }

  /// What comes just before a run's first letter.
  enum Follows {
    LETTER,
    /// Room or a picture, with no space.
    SOMETHING,
    SPACE,
    BREAK
  }

  /// One text node.
  final class Run implements Shown {
    final String text;
    final Look look;

    /// Null if it has no letters.
    final @Nullable Follows follows;

    /// By styles alone.
    @Nullable Shift shift;

    /// Whether it begins with a digit that may not belong with any figure that it touches.
    boolean isKeptApart;

    Run(String text, Look look, @Nullable Follows follows) {
      this.text = text;
      this.look = look;
      this.follows = follows;
    }

    @Override
    public boolean hasWords() {
      return follows != null;
    }
  }

  /// One element.
  final class Box implements Shown {
    final Element element;
    final Display display;
    final Look look;
    final List<Shown> children = new ArrayList<>(1);

    /// Its words are the page's runs from this one up to `endRun`.
    int firstRun;

    int endRun;

    /// By an element or a style that says just that.
    @Nullable Shift shift;

    boolean holdsShift;
    boolean holdsTable;
    boolean holdsItem;
    boolean hasQuotationMarks;

    /// An item's number, such as `3.`, or empty for a bullet. Null if it is no item.
    @Nullable String marker;

    /// Whether a story's own numbering gives it that number.
    boolean isCounted;

    Box(Element element, Display display, Look look) {
      this.element = element;
      this.display = display;
      this.look = look;
    }

    @Override
    public boolean hasWords() {
      return firstRun < endRun;
    }
  }
}
