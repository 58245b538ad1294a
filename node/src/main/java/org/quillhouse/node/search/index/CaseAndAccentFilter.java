package org.quillhouse.node.search.index;

import java.io.IOException;
import java.text.Normalizer;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

/// Takes the case and the accents off a word in any script, whether an accent is part of its letter
/// or follows it. Invisible characters, such as soft hyphens and direction marks, go too, and the
/// digits of every script become 0 to 9.
final class CaseAndAccentFilter extends TokenFilter {
  /// The accents of Latin, Greek and Cyrillic, the optional vowel points of Hebrew, Arabic and
  /// Syriac, the stroke that stretches Arabic, and what chooses a glyph. Other marks stay, since
  /// those of Hindi, Thai or Japanese make another word.
  private static final Pattern ACCENTS =
      Pattern.compile(
          "[\\p{Cf}\\x{640}]|[\\p{M}&&[\\x{300}-\\x{74f}\\x{1ab0}-\\x{1aff}\\x{1dc0}-\\x{1dff}\\x{20d0}-\\x{20ff}"
              + "\\x{fe00}-\\x{fe2f}\\x{e0100}-\\x{e01ef}]]");

  private final CharTermAttribute word = addAttribute(CharTermAttribute.class);

  CaseAndAccentFilter(TokenStream tokens) {
    super(tokens);
  }

  @Override
  public boolean incrementToken() throws IOException {
    if (!input.incrementToken()) {
      return false;
    }
    if (!isAscii()) {
      String plain = fold(word.toString());
      word.setEmpty().append(plain);
    }
    return true;
  }

  /// Such a word is left to Lucene's own filter, which is quicker.
  private boolean isAscii() {
    for (int i = 0; i < word.length(); i++) {
      if (word.charAt(i) > 127) {
        return false;
      }
    }
    return true;
  }

  static String fold(String word) {
    var folded = new StringBuilder();
    ACCENTS
        .matcher(Normalizer.normalize(word, Normalizer.Form.NFKD))
        .replaceAll("")
        .codePoints()
        .map(CaseAndAccentFilter::plainOf)
        .forEach(folded::appendCodePoint);
    return Normalizer.normalize(folded, Normalizer.Form.NFC);
  }

  private static int plainOf(int character) {
    if (Character.isDigit(character)) {
      return '0' + Character.digit(character, 10);
    }
    return switch (character) {
      // Keyboards have an apostrophe for these, and one letter for each of these pairs.
      case 'ʼ', 'ʻ', '׳' -> '\'';
      case 'ی' -> 'ي';
      case 'ک' -> 'ك';
      // By way of the capital, since the two small sigmas have the same one.
      default -> Character.toLowerCase(Character.toUpperCase(character));
    };
  }
}
