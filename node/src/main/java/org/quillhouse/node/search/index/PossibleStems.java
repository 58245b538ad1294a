package org.quillhouse.node.search.index;

import static java.util.Map.entry;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/// The stems that a word without accents may have. A stemmer knows an ending only by its accents,
/// so this stems the word with each choice of its language's accents on its last letters. Any
/// thread may call it.
final class PossibleStems {
  private static final int MAX_SPELLINGS = 256;
  private static final int MAX_REMEMBERED = 4_096;

  /// A shorter stem of a made-up spelling would find words that have nothing to do with it.
  private static final int MIN_LETTERS = 3;

  /// The marked letters on which each language's endings depend.
  private static final Map<String, String> MARKED =
      Map.ofEntries(
          entry("bg", "й"),
          entry("ca", "àáèéíïòóúüç"),
          entry("cs", "áčéěíšůýž"),
          entry("da", "åø"),
          entry("de", "äöü"),
          entry("es", "áéíóú"),
          entry("et", "äõöü"),
          entry("eu", "ñ"),
          entry("fi", "äö"),
          entry("fr", "àâçèéêîïôû"),
          entry("ga", "áéíóú"),
          entry("gl", "áéíñóú"),
          entry("hu", "áéíóöőúüű"),
          entry("it", "àèéìòù"),
          entry("lt", "ąčęėįšųūž"),
          entry("lv", "āčēģīķļņšūž"),
          entry("no", "åø"),
          entry("pt", "áâãçéêíóôõú"),
          entry("ro", "ăâîșț"),
          entry("ru", "ёй"),
          entry("sr", "čćđšž"),
          entry("sv", "åäö"),
          entry("tr", "çğıöşü"));

  private static final Map<List<String>, Set<String>> REMEMBERED = new ConcurrentHashMap<>();

  private PossibleStems() {}

  /// @param word without case or accents, as the stems are
  static Set<String> of(String word, String language) throws IOException {
    String marked = MARKED.get(language);
    if (marked == null || word.length() <= MIN_LETTERS) {
      return Set.of();
    }
    Set<String> stems = REMEMBERED.get(List.of(word, language));
    if (stems == null) {
      stems = new TreeSet<>();
      for (String spelling : spellingsOf(word, marked)) {
        stems.add(StemFilter.folded(Stemmers.stemOf(spelling, language)));
      }
      stems.removeIf(it -> it.length() < MIN_LETTERS);
      if (REMEMBERED.size() >= MAX_REMEMBERED) {
        REMEMBERED.clear();
      }
      REMEMBERED.put(List.of(word, language), stems);
    }
    return stems;
  }

  private static List<String> spellingsOf(String word, String marked) {
    String plain = StemFilter.folded(marked);
    List<String> all = new ArrayList<>(List.of(word));
    for (int at = word.length() - 1; at >= 0; at--) {
      int count = all.size();
      for (int choice = 0; choice < marked.length(); choice++) {
        if (plain.charAt(choice) != word.charAt(at)) {
          continue;
        }
        if (all.size() + count > MAX_SPELLINGS) {
          return all;
        }
        for (int index = 0; index < count; index++) {
          var spelling = new StringBuilder(all.get(index));
          spelling.setCharAt(at, marked.charAt(choice));
          all.add(spelling.toString());
        }
      }
    }
    return all;
  }
}
