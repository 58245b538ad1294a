package org.quillhouse.node.search.index;

import java.text.Normalizer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.regex.Pattern;

/// The other ways in which a story may write the figures of a search.
final class Spellings {
  private static final String BEGINNING = "(?<![\\d.,])[1-9]";
  private static final Pattern LONG = Pattern.compile(BEGINNING + "\\d{3,14}(?!\\d)");
  private static final Pattern THOUSANDS = Pattern.compile("(?<=.)(?=(...)+$)");
  private static final String GROUPED =
      BEGINNING + "\\d{0,2}(?:,\\d\\d(?=,))*+([,'’٬，\\p{Zs}%s])\\d{3}(\\1\\d{3})*+(?!\\d)";
  private static final Pattern GROUPED_IN_ENGLISH = Pattern.compile(GROUPED.formatted(""));
  private static final Pattern GROUPED_ELSEWHERE = Pattern.compile(GROUPED.formatted("."));
  private static final Pattern ANY_DIGIT = Pattern.compile("\\p{Nd}");
  private static final Pattern AFTER_LETTER = Pattern.compile("(?<=\\p{L})\\d{1,2}(?!\\d)");
  private static final Pattern SHIFTED_AFTER_LETTER = Pattern.compile("(?<=\\p{L})[⁰¹²³⁴-⁹₀-₉]+");

  private Spellings() {}

  /// With thousands that are set apart or not, and with "CO2" for "CO₂" or the reverse. Commas and
  /// apostrophes need no spelling, since [SeparatorFilter] takes them out.
  static List<String> besides(String typed, boolean isEnglish) {
    String digits =
        ANY_DIGIT
            .matcher(typed)
            .replaceAll(it -> Integer.toString(Character.digit(it.group().codePointAt(0), 10)));
    String bare =
        (isEnglish ? GROUPED_IN_ENGLISH : GROUPED_ELSEWHERE)
            .matcher(digits)
            .replaceAll(it -> it.group().replaceAll("\\D", ""));
    var all = new LinkedHashSet<String>();
    for (String separator : List.of("", "\u202f", isEnglish ? "" : ".")) {
      String grouped =
          LONG.matcher(bare).replaceAll(it -> THOUSANDS.matcher(it.group()).replaceAll(separator));
      all.add(grouped);
      all.add(AFTER_LETTER.matcher(grouped).replaceAll(it -> lowered(it.group())));
      all.add(
          SHIFTED_AFTER_LETTER
              .matcher(grouped)
              .replaceAll(it -> Normalizer.normalize(it.group(), Normalizer.Form.NFKC)));
    }
    all.remove(digits);
    return List.copyOf(all);
  }

  private static String lowered(String digits) {
    var lowered = new StringBuilder();
    digits.chars().forEach(it -> lowered.append((char) (it - '0' + '₀')));
    return lowered.toString();
  }
}
