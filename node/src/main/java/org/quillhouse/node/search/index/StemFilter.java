package org.quillhouse.node.search.index;

import java.io.IOException;
import java.text.Normalizer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.CharArrayMap;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.miscellaneous.ASCIIFoldingFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;

/// Follows each word with its stem at the same position, unless the two are the same. The stem
/// begins with [#MARK], so a phrase in quotation marks finds only the words themselves. A figure is
/// followed in the same way by its form with a minus sign, or as a group of a longer figure.
final class StemFilter extends TokenFilter {
  /// No word has it.
  static final String MARK = "~";

  static final String NEGATIVE = "-";
  static final String GROUP = "_";

  private static final Pattern UNSPELLED = Pattern.compile("[\\p{Cf}\\x{fe00}-\\x{fe0f}]");

  /// An accent that makes no letter with the one before it, as on a stressed Russian vowel.
  private static final Pattern STRESS = Pattern.compile("[\\x{300}-\\x{36f}]");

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

  private final BetweenWords words;

  /// The present word's other terms that are still to be given.
  private final Deque<String> due = new ArrayDeque<>();

  /// @param tokens have one word for each that `written` and `words` have
  StemFilter(TokenStream tokens, Written written, BetweenWords words, String language) {
    super(tokens);
    this.written = written;
    this.words = words;
    this.language = language;
  }

  @Override
  public boolean incrementToken() throws IOException {
    if (!due.isEmpty()) {
      term.setEmpty().append(due.remove());
      step.setPositionIncrement(0);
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
    if (!stem.isEmpty()) {
      due.add(stem);
    }
    if (words.isNegative()) {
      due.add(NEGATIVE + term);
    } else if (words.isGroup()) {
      due.add(GROUP + term);
    }
    return true;
  }

  @Override
  public void reset() throws IOException {
    super.reset();
    due.clear();
  }

  private String stemOfTerm() throws IOException {
    String word = term.toString();
    String stem =
        Stemmers.hasEnglishEndings(language)
            ? Stemmers.stemOf(word, language)
            : folded(Stemmers.stemOf(asWritten(), language));
    return stem.equals(word) || stem.isEmpty() || !hasLetter(word) ? "" : MARK + stem;
  }

  private static boolean hasLetter(String word) {
    return word.codePoints().anyMatch(Character::isLetter);
  }

  private String asWritten() {
    String visible = UNSPELLED.matcher(written.word).replaceAll("");
    return STRESS.matcher(Normalizer.normalize(visible, Normalizer.Form.NFKC)).replaceAll("");
  }

  static String folded(String stem) {
    char[] letters = CaseAndAccentFilter.fold(stem).toCharArray();
    var plain = new char[4 * letters.length];
    return new String(
        plain, 0, ASCIIFoldingFilter.foldToASCII(letters, 0, plain, 0, letters.length));
  }
}
