package org.quillhouse.node.search.index;

import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.LowerCaseFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.en.EnglishPossessiveFilter;
import org.apache.lucene.analysis.en.PorterStemFilter;
import org.apache.lucene.analysis.miscellaneous.ASCIIFoldingFilter;
import org.apache.lucene.analysis.miscellaneous.PatternKeywordMarkerFilter;
import org.apache.lucene.analysis.pattern.PatternReplaceFilter;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.util.ElisionFilter;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.util.QueryBuilder;

/// What counts as a word, in a story and in a search. Case and accents do not matter. Nor do
/// English endings: a query is stemmed as the stories are, so a word of another language still
/// finds itself. The page's `search-terms.ts` does the same. Any thread may call it.
final class SearchTerms {
  static final String FIELD = "words";

  /// An index that was made by another version of these rules is built again.
  static final String VERSION = "9";

  /// French and Italian join these to the next word with an apostrophe.
  private static final CharArraySet ELIDED =
      new CharArraySet(
          List.of(
              "c d j l m n s t qu jusqu lorsqu puisqu quoiqu un all dall dell nell sull"
                  .split(" ", -1)),
          true);

  /// The stemmer would cut these to two letters, and so take "used" for "US" and "aged" for "AG".
  private static final Pattern SHORT_WORD =
      Pattern.compile("^([aeiou][cglnprstv])(?:e[sd]?|e?ings?|e(?:ful)?ness|eful)$");

  static final Analyzer ANALYZER = analyzer();

  private static final Pattern PART =
      Pattern.compile(
          "(-(?=[\\p{P}\\p{S}&&\\P{Pd}]*[\\p{L}#@\"“”]))?"
              + "([\"“”][^\"“”]*[\"“”]?|[^\\s\\p{Z}\"“”]+)");
  private static final Pattern SPACES = Pattern.compile("[\\s\\p{Z}]+");
  private static final int EXCERPT_CHARS = 200;
  private static final int LEAD_IN_CHARS = 50;

  /// A range of a text's chars.
  record Stretch(int from, int to) {}

  private SearchTerms() {}

  private static Analyzer analyzer() {
    return new Analyzer() {
      @Override
      protected TokenStreamComponents createComponents(String field) {
        var tokens = new StandardTokenizer();
        var folded = new CaseAndAccentFilter(new WordSplitter(tokens));
        // A possessive goes first, or "UN's" would be an article and the word "s".
        var words = new ElisionFilter(new EnglishPossessiveFilter(folded), ELIDED);
        var plain = new ASCIIFoldingFilter(new LowerCaseFilter(new SeparatorFilter(words)));
        var bare =
            new PatternReplaceFilter(new EnglishPossessiveFilter(plain), SHORT_WORD, "$1e", false);
        return new TokenStreamComponents(
            tokens, new PorterStemFilter(new PatternKeywordMarkerFilter(bare, SHORT_WORD)));
      }

      // A phrase must not run from the headline into the byline.
      @Override
      public int getPositionIncrementGap(String field) {
        return 1;
      }
    };
  }

  /// One clause for each word or phrase. Anything may be typed. What has no word in it matches no
  /// story. A minus sign before a word or a phrase, but not before a figure, rules it out.
  static BooleanQuery queryFor(String typed) {
    var all = new BooleanQuery.Builder();
    for (Matcher part = PART.matcher(typed); part.find(); ) {
      // Unquoted words are phrases too: "U.S.-led" is several, and so is any word of Chinese.
      Query query = new QueryBuilder(ANALYZER).createPhraseQuery(FIELD, part.group(2));
      if (query != null && part.group(1) != null) {
        all.add(MatchAllDocsQuery.INSTANCE, Occur.FILTER).add(query, Occur.MUST_NOT);
      } else if (query != null) {
        all.add(query, Occur.FILTER);
      }
    }
    return all.build();
  }

  /// Cuts `text` between words, into stretches that begin `words` words apart. They overlap by as
  /// many words as a search can have, so every phrase is whole in one of them.
  static List<Stretch> stretchesOf(String text, int words) throws IOException {
    var starts = new ArrayDeque<Integer>();
    var stretches = new ArrayList<Stretch>();
    var tokenizer = new StandardTokenizer();
    tokenizer.setReader(new StringReader(text));
    try (var tokens = new WordSplitter(tokenizer)) {
      var offset = tokens.addAttribute(OffsetAttribute.class);
      tokens.reset();
      for (int count = 0; tokens.incrementToken(); count++) {
        if (count % words == 0) {
          starts.add(offset.startOffset());
        }
        if (count == (stretches.size() + 1L) * words + SearchQuery.MAX_WORDS_CHARS - 1) {
          stretches.add(new Stretch(starts.remove(), offset.endOffset()));
        }
      }
    }
    if (!starts.isEmpty()) {
      stretches.add(new Stretch(starts.remove(), text.length()));
    }
    return stretches;
  }

  /// The passage of `text` that has the most of the words of `query`, or else its opening.
  static String passage(String text, Query query) throws IOException {
    CharArraySet wanted = wordsOf(query);
    List<Hit> hits = hitsIn(text, wanted);
    int best = 0;
    long most = 0;
    for (int i = 0; i < hits.size() && most < wanted.size(); i++) {
      int at = hits.get(i).at();
      long found =
          hits.subList(i, hits.size()).stream()
              .takeWhile(hit -> hit.at() < at + LEAD_IN_CHARS)
              .map(Hit::word)
              .distinct()
              .count();
      if (found > most) {
        most = found;
        best = at;
      }
    }
    int from = best <= LEAD_IN_CHARS ? 0 : text.indexOf(' ', best - LEAD_IN_CHARS, best) + 1;
    return excerpt(text, from == 0 && best > LEAD_IN_CHARS ? best : from);
  }

  /// Whether `query` asks for some words, and `text` has none of them.
  static boolean lacksAll(String text, Query query) throws IOException {
    CharArraySet wanted = wordsOf(query);
    return !wanted.isEmpty() && hitsIn(text, wanted).isEmpty();
  }

  private static CharArraySet wordsOf(Query query) {
    var terms = new HashSet<Term>();
    query.visit(QueryVisitor.termCollector(terms));
    return new CharArraySet(terms.stream().map(Term::text).toList(), false);
  }

  /// A line's worth of `text`.
  static String excerpt(String text, int from) {
    String rest = text.substring(from, Math.min(text.length(), from + EXCERPT_CHARS + 1));
    String line = SPACES.matcher(beginning(rest, EXCERPT_CHARS)).replaceAll(" ").strip();
    return from == 0 ? line : "… " + line;
  }

  /// Never ends in half of a character.
  static String beginning(String text, int maxChars) {
    return text.length() <= maxChars
        ? text
        : text.substring(0, maxChars - (Character.isLowSurrogate(text.charAt(maxChars)) ? 1 : 0));
  }

  private record Hit(String word, int at) {}

  private static List<Hit> hitsIn(String text, CharArraySet wanted) throws IOException {
    var hits = new ArrayList<Hit>();
    try (TokenStream tokens = ANALYZER.tokenStream(FIELD, text)) {
      var word = tokens.addAttribute(CharTermAttribute.class);
      var offset = tokens.addAttribute(OffsetAttribute.class);
      tokens.reset();
      while (tokens.incrementToken()) {
        if (wanted.contains(word.buffer(), 0, word.length())) {
          hits.add(new Hit(word.toString(), offset.startOffset()));
        }
      }
      tokens.end();
    }
    return hits;
  }
}
