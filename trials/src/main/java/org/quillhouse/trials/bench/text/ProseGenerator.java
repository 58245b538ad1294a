package org.quillhouse.trials.bench.text;

import java.util.random.RandomGenerator;

/// An endless stream of made-up words in ASCII. Their frequencies follow Zipf's law, so that it
/// compresses about as well as English does.
public final class ProseGenerator {
  private static final int VOCABULARY = 4000;

  /// The word of this rank is about one in sixty.
  private static final int ENDS_PARAGRAPH = 6;

  /// `-Dquillhouse.oneParagraph=true` gives the editor its hardest case, which showed 177 ms from
  /// key to paint before it was tuned. It is off because real stories have paragraphs. Turn it on
  /// when you change how the editor draws text. See journal/decisions/editor.md.
  private static final String BREAK = Boolean.getBoolean("quillhouse.oneParagraph") ? " " : "\n";

  private static final String CONSONANTS = "bcddfghhllmmnnnprrrssstttvw";
  private static final String VOWELS = "aaeeeiioouy";

  private final RandomGenerator random;
  private final String[] words;
  private final StringBuilder pending = new StringBuilder();

  public ProseGenerator(RandomGenerator random) {
    this.random = random;
    this.words = new String[VOCABULARY];
    for (int rank = 0; rank < VOCABULARY; rank++) {
      var word = new StringBuilder();
      // Common words are short.
      for (int length = 2 + (int) random.nextDouble(1.2 * Math.log(rank + 2));
          length > 0;
          length--) {
        String letters = length % 2 == 0 ? CONSONANTS : VOWELS;
        word.append(letters.charAt(random.nextInt(letters.length())));
      }
      words[rank] = word + (rank == ENDS_PARAGRAPH ? BREAK : " ");
    }
  }

  /// Other prose in the same words.
  public ProseGenerator(ProseGenerator language, RandomGenerator random) {
    this.random = random;
    this.words = language.words;
  }

  /// The next `length` characters.
  public String next(int length) {
    while (pending.length() < length) {
      pending.append(words[(int) Math.pow(VOCABULARY, random.nextDouble()) - 1]);
    }
    String text = pending.substring(0, length);
    pending.delete(0, length);
    return text;
  }
}
