package org.quillhouse.node.search.index;

import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;

/// Cuts what Unicode's rules take for one word and a reader does not. An underscore, a colon or a
/// full stop ends a word, and so does a narrow no-break space, as in French punctuation. Scripts
/// that join words without spaces are cut into letters, as Chinese is, so that a word is found as a
/// phrase.
final class WordSplitter extends TokenFilter {
  private static final String UNSPACED =
      "[\\p{sc=Thai}\\p{sc=Lao}\\p{sc=Khmer}\\p{sc=Myanmar}&&\\P{Nd}]";

  /// Their letters can be spelled as one code point or as several.
  private static final String SYLLABIC = "\\p{sc=Katakana}\\p{sc=Hangul}";

  private static final String LETTER = "[\\p{L}&&[^" + UNSPACED + SYLLABIC + "]]\\p{M}*";

  /// One that follows a word or comes before one, and so is not between two initials.
  private static final String FULL_STOP =
      "(?<=\\p{L}\\p{M}{0,3}\\p{L}\\p{M}{0,3})[.]|[.](?=%1$s(?:['’]%1$s)?%1$s|[%2$s%3$s])"
          .formatted(LETTER, UNSPACED, SYLLABIC);

  private static final Pattern PART =
      Pattern.compile(
          "[%1$s]\\p{M}*+|(?=[%2$s])\\X|(?:(?!%3$s)[^:\\x{202f}\\p{Pc}%1$s%2$s])++"
              .formatted(UNSPACED, SYLLABIC, FULL_STOP));
  private static final char FIRST_THAI = 0xe00;

  private final CharTermAttribute word = addAttribute(CharTermAttribute.class);
  private final OffsetAttribute offset = addAttribute(OffsetAttribute.class);
  private final Matcher parts = PART.matcher("");
  private boolean isSplitting;
  private int start;

  WordSplitter(TokenStream tokens) {
    super(tokens);
  }

  @Override
  public boolean incrementToken() throws IOException {
    while (!isSplitting || !parts.find()) {
      isSplitting = false;
      if (!input.incrementToken()) {
        return false;
      }
      if (!mayHaveParts()) {
        return true;
      }
      parts.reset(word.toString());
      start = offset.startOffset();
      isSplitting = true;
    }
    clearAttributes();
    word.append(parts.group());
    offset.setOffset(start + parts.start(), start + parts.end());
    return true;
  }

  @Override
  public void reset() throws IOException {
    super.reset();
    isSplitting = false;
  }

  private boolean mayHaveParts() {
    for (int i = 0; i < word.length(); i++) {
      if (word.charAt(i) >= FIRST_THAI || "_:.".indexOf(word.charAt(i)) >= 0) {
        return true;
      }
    }
    return false;
  }
}
