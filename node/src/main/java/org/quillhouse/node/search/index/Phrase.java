package org.quillhouse.node.search.index;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.text.Normalizer;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.quillhouse.node.search.index.SearchTerms.Sought;
import org.quillhouse.node.search.index.SearchTerms.Word;

/// Some words, to be found together in texts that no index has. It finds them wherever a search
/// takes each for the word that stands there, and also inside longer words and over line breaks. In
/// quotation marks, they must have their own endings. For one thread.
public final class Phrase {
  private static final Pattern SPACES = Pattern.compile("(?U)\\s+");

  private final String typed;
  private final boolean isExact;
  private final String plain;
  private final Map<String, List<List<Sought>>> spellingsByField = new HashMap<>();

  public Phrase(String typed) {
    this.typed = typed;
    isExact = SearchTerms.isQuoted(typed);
    plain = plain(isExact ? SearchTerms.withoutQuotationMarks(typed) : typed).strip();
  }

  public static String quoted(String typed) {
    return '"' + SearchTerms.withoutQuotationMarks(typed) + '"';
  }

  /// @param languages the tags by whose endings a word may differ
  public boolean isIn(String text, Collection<String> languages) {
    try {
      if (isSpelledOutIn(text)) {
        return true;
      }
      for (String field : languages.stream().map(SearchTerms::fieldFor).distinct().toList()) {
        List<Word> words = SearchTerms.wordsIn(text, field);
        if (spellingsIn(field).stream().anyMatch(it -> standsIn(it, words))) {
          return true;
        }
      }
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException("a string is always readable", e);
    }
  }

  /// The quicker half of [#isIn]: letter for letter, but for case, accents and spacing.
  public boolean isSpelledOutIn(String text) {
    return !plain.isEmpty() && plain(text).contains(plain);
  }

  /// Whether a text that has these words spelled out may have this character among them.
  public boolean mayHave(int character) {
    String letters = plain(Character.toString(character));
    return letters.isBlank() || letters.chars().anyMatch(it -> plain.indexOf(it) >= 0);
  }

  private List<List<Sought>> spellingsIn(String field) throws IOException {
    List<List<Sought>> spellings = spellingsByField.get(field);
    if (spellings == null) {
      spellings = SearchTerms.soughtIn(typed, field, isExact);
      spellingsByField.put(field, spellings);
    }
    return spellings;
  }

  private static boolean standsIn(List<Sought> wanted, List<Word> words) {
    return IntStream.range(0, words.size()).anyMatch(at -> standsAt(at, wanted, words));
  }

  private static boolean standsAt(int first, List<Sought> wanted, List<Word> words) {
    int start = first;
    int end = first;
    for (Sought sought : wanted) {
      // Raised digits share a position with their word.
      if (sought.step() > 0) {
        start = end;
        do {
          end++;
        } while (end < words.size() && words.get(end).step() == 0);
      }
      if (start >= words.size() || words.subList(start, end).stream().noneMatch(sought::finds)) {
        return false;
      }
    }
    return true;
  }

  /// Without case or accents, and with one space for any white space.
  public static String plain(String text) {
    String letters =
        text.chars().allMatch(it -> it < 128)
            ? text.toLowerCase(Locale.ROOT)
            : StemFilter.folded(
                Normalizer.normalize(text, Normalizer.Form.NFKC).toUpperCase(Locale.ROOT));
    return SPACES.matcher(letters).replaceAll(" ");
  }
}
