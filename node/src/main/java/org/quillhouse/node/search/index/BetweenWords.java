package org.quillhouse.node.search.index;

import java.io.FilterReader;
import java.io.IOException;
import java.io.Reader;
import java.text.Normalizer;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.jspecify.annotations.Nullable;

/// Gives a text's words, and reads what Unicode's rules leave between them. A line break leaves a
/// position empty, so that no phrase runs over it. A letter or a figure that those rules pass over,
/// such as "½", is a word. Raised and lowered digits share the position of the word before them, so
/// that a footnote breaks no phrase.
final class BetweenWords extends TokenFilter {
  /// Begins a word of raised or lowered digits, so that "12³" is not "123".
  private static final String SHIFTED = "^";

  private static final String SHIFTED_DIGITS = "⁰¹²³⁴⁵⁶⁷⁸⁹⁻₀₁₂₃₄₅₆₇₈₉";
  private static final String MINUS_SIGNS = "-−–‐‑‒－";
  private static final String NO_BREAK_SPACES = "\u00a0\u2007\u2009\u202f";
  private static final int LOOK_BEHIND = 8;
  private static final int DROPPED_AT_ONCE = 1 << 13;

  private final StandardTokenizer tokenizer;
  private final boolean groupsBySpace;
  private final CharTermAttribute word = addAttribute(CharTermAttribute.class);
  private final OffsetAttribute offset = addAttribute(OffsetAttribute.class);
  private final PositionIncrementAttribute step = addAttribute(PositionIncrementAttribute.class);

  /// What the tokenizer has read, from the offset `dropped` on.
  private StringBuilder text = new StringBuilder();

  private int dropped;

  /// How far the text has been looked at.
  private int done;

  /// The tokenizer's next word, while those before it are given.
  private @Nullable State waiting;

  private int waitingAt;
  private boolean isAtEnd;
  private boolean isFirst;
  private boolean isAfterBreak;

  /// @param groupsBySpace whether an ordinary space can stand inside a figure
  BetweenWords(boolean groupsBySpace) {
    this(new StandardTokenizer(), groupsBySpace);
  }

  private BetweenWords(StandardTokenizer tokenizer, boolean groupsBySpace) {
    super(new WordSplitter(tokenizer));
    this.tokenizer = tokenizer;
    this.groupsBySpace = groupsBySpace;
  }

  void setReader(Reader reader) {
    text = new StringBuilder();
    tokenizer.setReader(
        new FilterReader(reader) {
          @Override
          public int read(char[] into, int from, int most) throws IOException {
            int count = super.read(into, from, most);
            text.append(into, from, Math.max(0, count));
            return count;
          }
        });
  }

  @Override
  public boolean incrementToken() throws IOException {
    if (waiting == null && !isAtEnd) {
      if (done - dropped > DROPPED_AT_ONCE + text.length() / 2) {
        text.delete(0, done - dropped - LOOK_BEHIND);
        dropped = done - LOOK_BEHIND;
      }
      isAtEnd = !input.incrementToken();
      waitingAt = isAtEnd ? dropped + text.length() : offset.startOffset();
    }
    if (findsStray()) {
      waiting = waiting == null && !isAtEnd ? captureState() : waiting;
      takeStray();
      return true;
    }
    if (isAtEnd) {
      return false;
    }
    restoreState(waiting);
    waiting = null;
    done = offset.endOffset();
    advance(1);
    return true;
  }

  /// Whether the present word is a figure with a minus sign, which "COVID-19" and "3-5" are not.
  boolean isNegative() {
    int sign = offset.startOffset() - 1;
    if (!Character.isDigit(at(sign + 1))) {
      return false;
    }
    sign -= at(sign) == '.' || Character.getType(at(sign)) == Character.CURRENCY_SYMBOL ? 1 : 0;
    int before = at(sign - 1);
    // Chinese and Japanese leave no space before a minus sign either.
    boolean isUnspaced = Character.isIdeographic(before) || ('ぁ' <= before && before <= 'ヿ');
    return MINUS_SIGNS.indexOf(at(sign)) >= 0 && (isUnspaced || !endsWord(before));
  }

  static boolean endsWord(int character) {
    return Character.isLetterOrDigit(character)
        || character == '%'
        || Character.getType(character) == Character.NON_SPACING_MARK
        || Character.getType(character) == Character.COMBINING_SPACING_MARK;
  }

  /// Whether it begins with three digits that go on from a figure, as in "1 200".
  boolean isGroup() {
    int from = offset.startOffset();
    return Character.isDigit(at(from))
        && (NO_BREAK_SPACES.indexOf(at(from - 1)) >= 0 || (groupsBySpace && at(from - 1) == ' '))
        && Character.isDigit(at(from - 2))
        && Character.isDigit(at(from + 1))
        && Character.isDigit(at(from + 2))
        && !Character.isDigit(at(from + 3));
  }

  @Override
  public void reset() throws IOException {
    super.reset();
    dropped = 0;
    done = 0;
    waiting = null;
    isAtEnd = false;
    isFirst = true;
    isAfterBreak = false;
  }

  @Override
  public void close() throws IOException {
    super.close();
    text = new StringBuilder();
  }

  private boolean findsStray() {
    for (; done < waitingAt; done += Character.charCount(at(done))) {
      int next = at(done);
      isAfterBreak |= next == '\n' || next == '\u2029';
      if (next > 127 && isStray(next)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isStray(int character) {
    return Character.isLetterOrDigit(character)
        || SHIFTED_DIGITS.indexOf(character) >= 0
        || Character.getType(character) == Character.OTHER_NUMBER
        || Character.getType(character) == Character.LETTER_NUMBER;
  }

  private void takeStray() {
    int from = done;
    boolean isShifted = SHIFTED_DIGITS.indexOf(at(from)) >= 0;
    do {
      done += Character.charCount(at(done));
    } while (isShifted
        && done < Math.min(waitingAt, from + tokenizer.getMaxTokenLength())
        && SHIFTED_DIGITS.indexOf(at(done)) >= 0);
    String written = text.substring(from - dropped, done - dropped);
    clearAttributes();
    word.append(
        isShifted ? SHIFTED + Normalizer.normalize(written, Normalizer.Form.NFKC) : written);
    offset.setOffset(from, done);
    advance(isShifted ? 0 : 1);
  }

  private void advance(int positions) {
    step.setPositionIncrement(isFirst ? 1 : isAfterBreak ? 2 : positions);
    isFirst = false;
    isAfterBreak = false;
  }

  /// Zero outside the text.
  private int at(int position) {
    return position < dropped || position - dropped >= text.length()
        ? 0
        : text.codePointAt(position - dropped);
  }
}
