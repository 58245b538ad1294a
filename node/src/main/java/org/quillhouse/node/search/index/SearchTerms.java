package org.quillhouse.node.search.index;

import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.LowerCaseFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.en.EnglishPossessiveFilter;
import org.apache.lucene.analysis.miscellaneous.ASCIIFoldingFilter;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.util.ElisionFilter;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.Query;

/// What counts as a word, in a story and in a search. Case and accents do not matter. Nor do the
/// endings of the story's language, outside quotation marks. Each language has a field of its own,
/// and a search is stemmed for each of those. Any thread may call it.
final class SearchTerms {
  /// A language follows it.
  private static final String FIELD = "words.";

  /// For the longest search, in every language.
  private static final int MAX_CLAUSES = 16_384;

  static {
    IndexSearcher.setMaxClauseCount(MAX_CLAUSES);
  }

  /// An index that was made by another version of these rules is built again.
  static final String VERSION = "11";

  /// French and Italian join these to the next word with an apostrophe.
  private static final CharArraySet ELIDED =
      new CharArraySet(
          List.of(
              "c d j l m n s t qu jusqu lorsqu puisqu quoiqu un all dall dell nell sull"
                  .split(" ", -1)),
          true);

  static final Analyzer ANALYZER = analyzer();

  /// Any of them opens a phrase, and any closes it, since languages pair them in every way.
  private static final String QUOTATION_MARKS = "\"“”„«»‹›「」『』";

  private static final Pattern PART =
      Pattern.compile(
          "(-(?=[\\p{P}\\p{S}&&\\P{Pd}]*[\\p{L}#@%1$s]))?([%1$s][^%1$s]*[%1$s]?|[^\\s\\p{Z}%1$s]+)"
              .formatted(QUOTATION_MARKS));
  private static final Pattern LONG_FIGURE = Pattern.compile("[1-9][0-9]{3,14}");
  private static final Pattern SPACES = Pattern.compile("[\\s\\p{Z}]+");
  private static final int EXCERPT_CHARS = 200;
  private static final int LEAD_IN_CHARS = 50;

  /// A range of a text's chars.
  record Stretch(int from, int to) {}

  record Word(String exact, String stem, int from, int to) {
    /// As [#phraseOf] has it, outside quotation marks.
    boolean finds(Word written) {
      return exact.equals(written.exact) || stem.equals(written.exact) || stem.equals(written.stem);
    }
  }

  private SearchTerms() {}

  private static Analyzer analyzer() {
    return new Analyzer(Analyzer.PER_FIELD_REUSE_STRATEGY) {
      @Override
      protected TokenStreamComponents createComponents(String field) {
        var tokens = new StandardTokenizer();
        var written = new StemFilter.Written(new WordSplitter(tokens));
        var folded = new CaseAndAccentFilter(written);
        // A possessive goes first, or "UN's" would be an article and the word "s".
        var words = new ElisionFilter(new EnglishPossessiveFilter(folded), ELIDED);
        var plain = new ASCIIFoldingFilter(new LowerCaseFilter(new SeparatorFilter(words)));
        return new TokenStreamComponents(
            tokens,
            new StemFilter(
                new EnglishPossessiveFilter(plain), written, field.substring(FIELD.length())));
      }

      // A phrase must not run from the headline into the byline.
      @Override
      public int getPositionIncrementGap(String field) {
        return 1;
      }
    };
  }

  /// The field for the words of a story that has this language tag.
  static String fieldFor(String tag) {
    return FIELD + Stemmers.languageFor(tag);
  }

  /// One clause for each word or phrase. Anything may be typed. What has no word in it matches no
  /// story. A minus sign before a word or a phrase, but not before a figure, rules it out.
  static BooleanQuery queryFor(String typed, IndexReader index) throws IOException {
    var fields = new TreeSet<>(FieldInfos.getIndexedFields(index));
    fields.removeIf(it -> !it.startsWith(FIELD));
    fields.add(fieldFor(""));
    var all = new BooleanQuery.Builder();
    for (Matcher part = PART.matcher(typed); part.find(); ) {
      boolean isExact = QUOTATION_MARKS.indexOf(part.group(2).charAt(0)) >= 0;
      var inAny = new BooleanQuery.Builder();
      for (String field : fields) {
        List<Word> words = wordsIn(part.group(2), field);
        if (!words.isEmpty()) {
          inAny.add(phraseOf(words, field, isExact), Occur.SHOULD);
        }
        if (LONG_FIGURE.matcher(part.group(2)).matches() && !field.equals(fieldFor(""))) {
          for (String grouped : spellingsOf(part.group(2)).subList(1, 3)) {
            inAny.add(phraseOf(wordsIn(grouped, field), field, true), Occur.SHOULD);
          }
        }
      }
      BooleanQuery query = inAny.build();
      if (!query.clauses().isEmpty() && part.group(1) != null) {
        all.add(MatchAllDocsQuery.INSTANCE, Occur.FILTER).add(query, Occur.MUST_NOT);
      } else if (!query.clauses().isEmpty()) {
        all.add(query, Occur.FILTER);
      }
    }
    return all.build();
  }

  /// As typed, and with its thousands set apart by full stops and by spaces, as most languages do.
  static List<String> spellingsOf(String typed) {
    return Stream.of("", ".", " ")
        .map(separator ->
            LONG_FIGURE
                .matcher(typed)
                .replaceAll(it -> it.group().replaceAll("(?<=.)(?=(...)+$)", separator)))
        .toList();
  }

  /// Unquoted words are phrases too: "U.S.-led" is several, and so is any word of Chinese.
  private static Query phraseOf(List<Word> words, String field, boolean isExact) {
    var phrase = new MultiPhraseQuery.Builder();
    for (Word word : words) {
      // A word that is its own stem is indexed with no mark.
      Stream<String> terms =
          isExact
              ? Stream.of(word.exact())
              : Stream.of(word.exact(), word.stem(), StemFilter.MARK + word.stem());
      phrase.add(terms.distinct().map(it -> new Term(field, it)).toArray(Term[]::new));
    }
    return phrase.build();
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

  /// The passage of `text` that has the most of the words that were typed, or else its opening.
  ///
  /// @param tag the story's language
  static String passage(String text, String typed, String tag) throws IOException {
    List<Word> wanted = wantedIn(typed, tag);
    List<Word> hits = hitsIn(text, wanted, tag);
    int best = 0;
    long most = 0;
    for (int i = 0; i < hits.size() && most < wanted.size(); i++) {
      int at = hits.get(i).from();
      long found =
          hits.subList(i, hits.size()).stream()
              .takeWhile(hit -> hit.from() < at + LEAD_IN_CHARS)
              .map(Word::stem)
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

  /// Whether some words are asked for, and `text` has none of them.
  static boolean lacksAll(String text, String typed, String tag) throws IOException {
    List<Word> wanted = wantedIn(typed, tag);
    return !wanted.isEmpty() && hitsIn(text, wanted, tag).isEmpty();
  }

  /// The words of `text` that were asked for, as it has them. The page has no stemmers to find
  /// them.
  static List<String> matchesIn(String text, String typed, String tag) throws IOException {
    return hitsIn(text, wantedIn(typed, tag), tag).stream()
        .map(it -> text.substring(it.from(), it.to()))
        .distinct()
        .toList();
  }

  private static List<Word> wantedIn(String typed, String tag) throws IOException {
    var wanted = new LinkedHashMap<String, Word>();
    for (Matcher part = PART.matcher(typed); part.find(); ) {
      if (part.group(1) == null) {
        wordsIn(part.group(2), fieldFor(tag)).forEach(it -> wanted.put(it.exact(), it));
      }
    }
    return List.copyOf(wanted.values());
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

  private static List<Word> hitsIn(String text, List<Word> wanted, String tag) throws IOException {
    Set<String> exact = wanted.stream().map(Word::exact).collect(Collectors.toSet());
    Set<String> stems = wanted.stream().map(Word::stem).collect(Collectors.toSet());
    return wordsIn(
        text, fieldFor(tag), it -> exact.contains(it.exact()) || stems.contains(it.stem()));
  }

  static List<Word> wordsIn(String text, String field) throws IOException {
    return wordsIn(text, field, _ -> true);
  }

  private static List<Word> wordsIn(String text, String field, Predicate<Word> isKept)
      throws IOException {
    var words = new ArrayList<Word>();
    try (TokenStream tokens = ANALYZER.tokenStream(field, text)) {
      var term = tokens.addAttribute(CharTermAttribute.class);
      var step = tokens.addAttribute(PositionIncrementAttribute.class);
      var offset = tokens.addAttribute(OffsetAttribute.class);
      tokens.reset();
      for (boolean hasMore = tokens.incrementToken(); hasMore; ) {
        String exact = term.toString();
        var word = new Word(exact, exact, offset.startOffset(), offset.endOffset());
        hasMore = tokens.incrementToken();
        if (hasMore && step.getPositionIncrement() == 0) {
          String stem = term.toString().substring(StemFilter.MARK.length());
          word = new Word(exact, stem, word.from(), word.to());
          hasMore = tokens.incrementToken();
        }
        if (isKept.test(word)) {
          words.add(word);
        }
      }
      tokens.end();
    }
    return words;
  }
}
