package org.quillhouse.node.search.index;

import java.io.IOException;
import java.text.Normalizer;
import org.apache.lucene.analysis.CharArrayMap;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.miscellaneous.ASCIIFoldingFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;

/// Follows each word with its stem at the same position, unless the two are the same. The stem
/// begins with [#MARK], so a phrase in quotation marks finds only the words themselves.
final class StemFilter extends TokenFilter {
  /// No word has it.
  static final String MARK = "~";

  /// Most of any text is its commonest few words.
  private static final int MAX_REMEMBERED = 2_048;

  /// Keeps each word as it was written, since a stemmer needs the accents that later filters drop.
  static final class Written extends TokenFilter {
    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final StringBuilder word = new StringBuilder();

    Written(TokenStream tokens) {
      super(tokens);
    }

    @Override
    public boolean incrementToken() throws IOException {
      boolean hasWord = input.incrementToken();
      word.setLength(0);
      word.append(term.buffer(), 0, hasWord ? term.length() : 0);
      return hasWord;
    }
  }

  private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
  private final PositionIncrementAttribute step = addAttribute(PositionIncrementAttribute.class);
  private final CharArrayMap<String> remembered = new CharArrayMap<>(64, false);
  private final Written written;
  private final String language;

  /// The stem that is still to be given, or empty.
  private String due = "";

  /// @param tokens have one word for each that `written` has
  StemFilter(TokenStream tokens, Written written, String language) {
    super(tokens);
    this.written = written;
    this.language = language;
  }

  @Override
  public boolean incrementToken() throws IOException {
    if (!due.isEmpty()) {
      term.setEmpty().append(MARK).append(due);
      step.setPositionIncrement(0);
      due = "";
      return true;
    } else if (!input.incrementToken()) {
      return false;
    }
    String stem = remembered.get(written.word);
    if (stem == null) {
      stem = stemOfTerm();
      if (remembered.size() == MAX_REMEMBERED) {
        remembered.clear();
      }
      remembered.put(written.word.toString(), stem);
    }
    due = stem;
    return true;
  }

  @Override
  public void reset() throws IOException {
    super.reset();
    due = "";
  }

  private String stemOfTerm() throws IOException {
    String word = term.toString();
    String stem =
        Stemmers.hasEnglishEndings(language)
            ? Stemmers.stemOf(word, language)
            : folded(Stemmers.stemOf(asWritten(), language));
    return stem.equals(word) ? "" : stem;
  }

  private String asWritten() {
    return Normalizer.normalize(written.word, Normalizer.Form.NFC).replaceAll("\\p{Cf}", "");
  }

  static String folded(String stem) {
    char[] letters = CaseAndAccentFilter.fold(stem).toCharArray();
    var plain = new char[4 * letters.length];
    return new String(
        plain, 0, ASCIIFoldingFilter.foldToASCII(letters, 0, plain, 0, letters.length));
  }
}
