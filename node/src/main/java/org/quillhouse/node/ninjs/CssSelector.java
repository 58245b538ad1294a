package org.quillhouse.node.ninjs;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jsoup.select.Evaluator;
import org.jsoup.select.Selector;
import org.jspecify.annotations.Nullable;

/// One selector of a style sheet, as it applies to a page that nobody touches.
///
/// @param key a class, an id or a tag that all its elements have, such as `.note`, or else `*`
/// @param part `before`, `after` or `marker`, or empty for the element itself
/// @param evaluator null if it cannot be worked out here
record CssSelector(String key, String part, int specificity, @Nullable Evaluator evaluator) {
  static final int MAX_LENGTH = 500;
  private static final String NAME = "(?:[\\w-]|[^\\x00-\\x7f]|\\\\\\p{XDigit}{1,6} ?|\\\\.)++";
  private static final Pattern PART =
      Pattern.compile("(?i)(?:(?<!\\\\):(before|after|first-letter|first-line)|::(.+))$");
  private static final Pattern SIMPLE = Pattern.compile("\\[[^]]*+]|[#.:]?" + NAME);
  private static final Pattern STATE =
      Pattern.compile(
          "(?i)(?<!\\\\):(hover|active|focus(-within|-visible)?|visited|target|-moz-[\\w-]+)(?![\\w-])");

  /// The library has others that CSS lacks, and some of those can run for ever.
  private static final Pattern KNOWN =
      Pattern.compile(
          "(?i):(not|is|root|empty|(first|last|only|nth|nth-last)-(child|of-type))|[^:].*");

  /// Empty if it styles no words.
  static Optional<CssSelector> of(String written) {
    if (written.length() > MAX_LENGTH) {
      return Optional.of(new CssSelector("*", "", 0, null));
    }
    Matcher ending = PART.matcher(written);
    boolean hasPart = ending.find();
    String part = hasPart ? ending.group().replace(":", "").toLowerCase(Locale.ROOT) : "";
    if (!part.matches("|before|after|marker")) {
      return Optional.empty();
    }
    String selector = hasPart ? written.substring(0, ending.start()) : written;
    selector = selector.matches("(?s)(.*[\\s>+~])?") ? selector + "*" : selector;
    String query =
        STATE
            .matcher(selector)
            .replaceAll(":not(*)")
            .replaceAll(":(any-)?link\\b", ":is(a[href])")
            .replace(":where(", ":is(");
    return Optional.of(
        new CssSelector(keyOf(selector), part, specificityOf(selector), evaluatorOf(query)));
  }

  private static String keyOf(String selector) {
    String last = CssSyntax.split(selector, " \t\n>+~").reversed().stream().findFirst().orElse("");
    // An escape such as `\31 0` has a space that divides nothing.
    if (selector.matches("(?s).*\\\\\\p{XDigit}+ .*")) {
      return "*";
    }
    return SIMPLE
        .matcher(last.substring(0, CssSyntax.find(last, 0, "(")))
        .results()
        .map(it -> it.group())
        .filter(it -> !it.startsWith(":") && !it.startsWith("["))
        .reduce((_, later) -> later)
        .map(it -> CssSyntax.unescaped(it).toLowerCase(Locale.ROOT))
        .orElse("*");
  }

  private static int specificityOf(String selector) {
    return SIMPLE
        .matcher(selector.replaceAll(":(where|nth-[a-z-]+)\\([^()]*+\\)", ":$1"))
        .results()
        .map(it -> it.group())
        .filter(it -> !it.matches(":(not|is|where)"))
        .mapToInt(it -> it.startsWith("#") ? 1 << 20 : it.matches("[.:\\[].*") ? 1 << 10 : 1)
        .sum();
  }

  private static @Nullable Evaluator evaluatorOf(String query) {
    // The library reads `~=` as a regular expression, and `|` as part of a name.
    String translated =
        query.replaceAll(
            "\\[([\\w-]+)~=[\"']?([\\w-]+)[\"']?]",
            Matcher.quoteReplacement(":is([") + "$1=$2],[$1^='$2 '],[$1\\$=' $2'],[$1*=' $2 '])");
    boolean isKnown =
        !translated.contains("~=")
            && !translated.contains("|")
            && translated.chars().filter(it -> it == '(').count() <= 20
            && SIMPLE
                .matcher(translated)
                .results()
                .allMatch(it -> KNOWN.matcher(it.group()).matches());
    try {
      return isKnown ? Selector.evaluatorOf(translated) : null;
    } catch (IllegalArgumentException | IllegalStateException _) {
      return null;
    }
  }
}
