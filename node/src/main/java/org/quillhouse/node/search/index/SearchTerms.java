package org.quillhouse.node.search.index;

import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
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
  static final String VERSION = "12";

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
          "(-(?=[\\p{P}\\p{S}&&\\P{Pd}]*[\\p{L}#@%1$s]))?([%1$s][^%1$s]*[%1$s]?|"
              .concat("(?:[^\\s\\p{Z}%1$s]|(?<=\\d)[\\p{Zs}&&[^ ]](?=\\d{3}))++)")
              .formatted(QUOTATION_MARKS));
  private static final Pattern SPACES = Pattern.compile("[\\s\\p{Z}]+");
  private static final int EXCERPT_CHARS = 200;
  private static final int LEAD_IN_CHARS = 50;

  /// A range of a text's chars.
  record Stretch(int from, int to) {}

  /// @param step how far its position is from that of the word before
  /// @param terms all that the index has for it, the word itself first
  record Word(int step, List<String> terms, int from, int to) {
    String exact() {
      return terms.getFirst();
    }

    String stem() {
      return marked(StemFilter.MARK).map(it -> it.substring(1)).orElse(exact());
    }

    Optional<String> marked(String mark) {
      return terms.stream().skip(1).filter(it -> it.startsWith(mark)).findAny();
    }
  }

  /// A word of a search, which any of these terms answers.
  record Sought(int step, Set<String> terms) {
    boolean finds(Word written) {
      return !Collections.disjoint(terms, written.terms);
    }
  }

  private SearchTerms() {}

  private static Analyzer analyzer() {
    return new Analyzer(Analyzer.PER_FIELD_REUSE_STRATEGY) {
      @Override
      protected TokenStreamComponents createComponents(String field) {
        var tokens = new BetweenWords(!isEnglish(field));
        var written = new StemFilter.Written(tokens);
        var folded = new CaseAndAccentFilter(written);
        // A possessive goes first, or "UN's" would be an article and the word "s".
        var words = new ElisionFilter(new EnglishPossessiveFilter(folded), ELIDED);
        var plain = new ASCIIFoldingFilter(new LowerCaseFilter(new SeparatorFilter(words)));
        return new TokenStreamComponents(
            tokens::setReader,
            new StemFilter(new EnglishPossessiveFilter(plain), written, tokens, languageOf(field)));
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

  private static String languageOf(String field) {
    return field.substring(FIELD.length());
  }

  private static boolean isEnglish(String field) {
    return field.equals(fieldFor(""));
  }

  /// Whether all of it is in quotation marks.
  static boolean isQuoted(String typed) {
    Matcher part = PART.matcher(typed.strip());
    return part.matches() && part.group(1) == null && isExact(part);
  }

  static String withoutQuotationMarks(String typed) {
    return typed.replaceAll("[" + QUOTATION_MARKS + "]", "");
  }

  private static boolean isExact(Matcher part) {
    return QUOTATION_MARKS.indexOf(part.group(2).charAt(0)) >= 0;
  }

  /// One clause for each word or phrase. Anything may be typed. What has no word in it matches no
  /// story. A minus sign before a word or a phrase, but not before a figure, rules it out.
  static BooleanQuery queryFor(String typed, IndexReader index) throws IOException {
    var fields = new TreeSet<>(FieldInfos.getIndexedFields(index));
    fields.removeIf(it -> !it.startsWith(FIELD));
    fields.add(fieldFor(""));
    var all = new BooleanQuery.Builder();
    for (Matcher part = PART.matcher(typed); part.find(); ) {
      var inAny = new BooleanQuery.Builder();
      for (String field : fields) {
        soughtIn(part.group(2), field, isExact(part))
            .forEach(it -> inAny.add(phraseOf(it, field), Occur.SHOULD));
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

  /// The words of each spelling that has any.
  static List<List<Sought>> soughtIn(String typed, String field, boolean isExact)
      throws IOException {
    var phrases = new LinkedHashSet<List<Sought>>();
    List<String> others = Spellings.besides(typed, isEnglish(field));
    for (String spelling : Stream.concat(Stream.of(typed), others.stream()).toList()) {
      var phrase = new ArrayList<Sought>();
      for (Word word : wordsIn(spelling, field)) {
        Optional<String> only =
            word.marked(StemFilter.NEGATIVE)
                // In "歼-20" it may be a hyphen.
                .filter(
                    _ -> word.from < 2 || !BetweenWords.endsWord(spelling.charAt(word.from - 2)))
                .or(() -> word.marked(StemFilter.GROUP).filter(_ -> !spelling.equals(typed)))
                .or(() -> Optional.of(word.exact()).filter(_ -> isExact));
        phrase.add(
            new Sought(
                word.step,
                only.isPresent() ? Set.of(only.get()) : withAnyEnding(word, languageOf(field))));
      }
      phrases.add(phrase);
    }
    return phrases.stream().filter(it -> !it.isEmpty()).toList();
  }

  private static Set<String> withAnyEnding(Word word, String language) throws IOException {
    var stems = new TreeSet<>(PossibleStems.of(word.exact(), language));
    stems.add(word.stem());
    if (!Stemmers.hasEnglishEndings(language)) {
      // A stemmer may take the end of a bare word for an ending, as in Turkish "seçim".
      stems.add(word.exact());
    }
    // A word that is its own stem is indexed with no mark.
    var terms = new TreeSet<>(stems);
    terms.add(word.exact());
    stems.forEach(it -> terms.add(StemFilter.MARK + it));
    return terms;
  }

  /// Unquoted words are phrases too: "U.S.-led" is several, and so is any word of Chinese.
  private static Query phraseOf(List<Sought> words, String field) {
    var phrase = new MultiPhraseQuery.Builder();
    int position = -1;
    for (Sought word : words) {
      position += word.step;
      phrase.add(word.terms.stream().map(it -> new Term(field, it)).toArray(Term[]::new), position);
    }
    return phrase.build();
  }

  /// Cuts `text` between words, into stretches that begin `words` words apart. They overlap by as
  /// many words as a search can have, so every phrase is whole in one of them.
  static List<Stretch> stretchesOf(String text, int words) throws IOException {
    var starts = new ArrayDeque<Integer>();
    var stretches = new ArrayList<Stretch>();
    try (var tokens = new BetweenWords(false)) {
      tokens.setReader(new StringReader(text));
      var offset = tokens.addAttribute(OffsetAttribute.class);
      tokens.reset();
      for (int count = 0; tokens.incrementToken(); count++) {
        if (count % words == 0) {
          // What comes before the first word may be its minus sign.
          starts.add(count == 0 ? 0 : offset.startOffset());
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
    List<Set<String>> wanted = wantedIn(typed, tag);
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
    List<Set<String>> wanted = wantedIn(typed, tag);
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

  /// The terms that answer each word.
  private static List<Set<String>> wantedIn(String typed, String tag) throws IOException {
    var wanted = new LinkedHashSet<Set<String>>();
    for (Matcher part = PART.matcher(typed); part.find(); ) {
      if (part.group(1) == null) {
        soughtIn(part.group(2), fieldFor(tag), false)
            .forEach(words -> words.forEach(it -> wanted.add(it.terms)));
      }
    }
    return List.copyOf(wanted);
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

  private static List<Word> hitsIn(String text, List<Set<String>> wanted, String tag)
      throws IOException {
    var any = new Sought(1, wanted.stream().flatMap(Set::stream).collect(Collectors.toSet()));
    return wordsIn(text, fieldFor(tag), any::finds);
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
        var terms = new ArrayList<String>(2);
        var word =
            new Word(step.getPositionIncrement(), terms, offset.startOffset(), offset.endOffset());
        do {
          terms.add(term.toString());
          hasMore = tokens.incrementToken();
        } while (hasMore && step.getPositionIncrement() == 0 && offset.startOffset() == word.from);
        if (isKept.test(word)) {
          words.add(word);
        }
      }
      tokens.end();
    }
    return words;
  }
}
