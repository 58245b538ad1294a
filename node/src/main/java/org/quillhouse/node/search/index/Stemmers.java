package org.quillhouse.node.search.index;

import static java.util.Map.entry;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.ar.ArabicAnalyzer;
import org.apache.lucene.analysis.bg.BulgarianAnalyzer;
import org.apache.lucene.analysis.bn.BengaliAnalyzer;
import org.apache.lucene.analysis.ca.CatalanAnalyzer;
import org.apache.lucene.analysis.core.KeywordTokenizer;
import org.apache.lucene.analysis.cz.CzechAnalyzer;
import org.apache.lucene.analysis.da.DanishAnalyzer;
import org.apache.lucene.analysis.de.GermanAnalyzer;
import org.apache.lucene.analysis.el.GreekAnalyzer;
import org.apache.lucene.analysis.en.PorterStemFilter;
import org.apache.lucene.analysis.es.SpanishAnalyzer;
import org.apache.lucene.analysis.et.EstonianAnalyzer;
import org.apache.lucene.analysis.eu.BasqueAnalyzer;
import org.apache.lucene.analysis.fa.PersianAnalyzer;
import org.apache.lucene.analysis.fi.FinnishAnalyzer;
import org.apache.lucene.analysis.fr.FrenchAnalyzer;
import org.apache.lucene.analysis.ga.IrishAnalyzer;
import org.apache.lucene.analysis.gl.GalicianAnalyzer;
import org.apache.lucene.analysis.hi.HindiAnalyzer;
import org.apache.lucene.analysis.hu.HungarianAnalyzer;
import org.apache.lucene.analysis.hy.ArmenianAnalyzer;
import org.apache.lucene.analysis.id.IndonesianAnalyzer;
import org.apache.lucene.analysis.it.ItalianAnalyzer;
import org.apache.lucene.analysis.lt.LithuanianAnalyzer;
import org.apache.lucene.analysis.lv.LatvianAnalyzer;
import org.apache.lucene.analysis.miscellaneous.PatternKeywordMarkerFilter;
import org.apache.lucene.analysis.ne.NepaliAnalyzer;
import org.apache.lucene.analysis.nl.DutchAnalyzer;
import org.apache.lucene.analysis.no.NorwegianAnalyzer;
import org.apache.lucene.analysis.pattern.PatternReplaceFilter;
import org.apache.lucene.analysis.pt.PortugueseAnalyzer;
import org.apache.lucene.analysis.ro.RomanianAnalyzer;
import org.apache.lucene.analysis.ru.RussianAnalyzer;
import org.apache.lucene.analysis.sr.SerbianAnalyzer;
import org.apache.lucene.analysis.sv.SwedishAnalyzer;
import org.apache.lucene.analysis.ta.TamilAnalyzer;
import org.apache.lucene.analysis.te.TeluguAnalyzer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tr.TurkishAnalyzer;
import org.quillhouse.sync.DeskFields;

/// Takes the ending off one word, with Lucene's analyser for its language. Any thread may call it.
final class Stemmers {
  /// Also for a story with no language.
  private static final String ENGLISH = "en";

  /// For any language that Lucene has no analyser for. It has English endings, but not its figures.
  private static final String OTHER = "und";

  /// Each is given an empty list of stop words.
  private static final Map<String, Function<CharArraySet, Analyzer>> BY_LANGUAGE =
      Map.ofEntries(
          entry(ENGLISH, _ -> english()),
          entry("ar", ArabicAnalyzer::new),
          entry("bg", BulgarianAnalyzer::new),
          entry("bn", BengaliAnalyzer::new),
          entry("ca", CatalanAnalyzer::new),
          entry("cs", CzechAnalyzer::new),
          entry("da", DanishAnalyzer::new),
          entry("de", GermanAnalyzer::new),
          entry("el", GreekAnalyzer::new),
          entry("es", SpanishAnalyzer::new),
          entry("et", EstonianAnalyzer::new),
          entry("eu", BasqueAnalyzer::new),
          entry("fa", PersianAnalyzer::new),
          entry("fi", FinnishAnalyzer::new),
          entry("fr", FrenchAnalyzer::new),
          entry("ga", IrishAnalyzer::new),
          entry("gl", GalicianAnalyzer::new),
          entry("hi", HindiAnalyzer::new),
          entry("hu", HungarianAnalyzer::new),
          entry("hy", ArmenianAnalyzer::new),
          entry("id", IndonesianAnalyzer::new),
          entry("it", ItalianAnalyzer::new),
          entry("lt", LithuanianAnalyzer::new),
          entry("lv", LatvianAnalyzer::new),
          entry("ne", NepaliAnalyzer::new),
          entry("nl", DutchAnalyzer::new),
          entry("no", NorwegianAnalyzer::new),
          entry("pt", PortugueseAnalyzer::new),
          entry("ro", RomanianAnalyzer::new),
          entry("ru", RussianAnalyzer::new),
          entry("sr", SerbianAnalyzer::new),
          entry("sv", SwedishAnalyzer::new),
          entry("ta", TamilAnalyzer::new),
          entry("te", TeluguAnalyzer::new),
          entry("tr", TurkishAnalyzer::new));

  /// The stemmer would cut these to two letters, and so take "used" for "US" and "aged" for "AG".
  private static final Pattern SHORT_WORD =
      Pattern.compile("^([aeiou][cglnprstv])(?:e[sd]?|e?ings?|e(?:ful)?ness|eful)$");

  private static final Map<String, Analyzer> MADE = new ConcurrentHashMap<>();

  private Stemmers() {}

  /// The language by which a story with this tag is stemmed.
  static String languageFor(String tag) {
    String language = DeskFields.rangesOf(tag).getFirst().replaceFirst("^n[bn]$", "no");
    if (language.isEmpty()) {
      return ENGLISH;
    }
    return BY_LANGUAGE.containsKey(language) ? language : OTHER;
  }

  /// @param language as [#languageFor] gives it
  static boolean hasEnglishEndings(String language) {
    return language.equals(ENGLISH) || language.equals(OTHER);
  }

  /// Empty if the analyser does not take it for one word.
  ///
  /// @param language as [#languageFor] gives it
  static String stemOf(String word, String language) throws IOException {
    Analyzer analyzer =
        MADE.computeIfAbsent(
            language,
            it -> BY_LANGUAGE.getOrDefault(it, _ -> english()).apply(CharArraySet.EMPTY_SET));
    try (TokenStream tokens = analyzer.tokenStream("", word)) {
      var term = tokens.addAttribute(CharTermAttribute.class);
      tokens.reset();
      String stem = tokens.incrementToken() ? term.toString() : "";
      boolean isOneWord = stem.isEmpty() || !tokens.incrementToken();
      return isOneWord ? stem : "";
    }
  }

  /// For a word that has lost its case and accents. The page's `search-terms.ts` does the same.
  private static Analyzer english() {
    return new Analyzer() {
      @Override
      protected TokenStreamComponents createComponents(String field) {
        var word = new KeywordTokenizer();
        var bare = new PatternReplaceFilter(word, SHORT_WORD, "$1e", false);
        return new TokenStreamComponents(
            word, new PorterStemFilter(new PatternKeywordMarkerFilter(bare, SHORT_WORD)));
      }
    };
  }
}
