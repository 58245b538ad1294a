package org.quillhouse.node.ninjs;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jsoup.nodes.Element;
import org.quillhouse.node.ninjs.CssSelector.Compound;
import org.quillhouse.node.ninjs.CssSelector.Test;

/// Reads one [CssSelector]. Used once.
final class SelectorParser {
  /// Of a longer one, nothing is known.
  static final int MAX_LENGTH = 500;

  private static final int ID = 1 << 20;
  private static final int CLASS = 1 << 10;
  private static final String NAME = "((?:[\\w|-]|[^\\x00-\\x7f]|\\\\\\p{XDigit}{1,6} ?|\\\\.)++)";
  private static final Pattern SIMPLE =
      Pattern.compile("(\\*\\|)?(?:\\*|(#|\\.|::?)?" + NAME + ")");
  private static final Pattern COMBINATOR = Pattern.compile("\\s*+([>+~])\\s*+|\\s++");
  private static final Pattern ATTRIBUTE =
      Pattern.compile(
          "(?s)\\s*+((?:[\\w-]|\\\\.|\\|(?!=))++)\\s*+"
              + "(?:([~|^$*]?)=\\s*+(?:\"([^\"]*+)\"|'([^']*+)'|(\\S++))\\s*+([iIsS])?\\s*+)?");
  private static final Set<String> OLD_PARTS =
      HtmlTags.names("before after first-letter first-line");

  private static final Set<String> OF_SELECTORS = HtmlTags.names("is where not has");
  private static final Set<String> IN_ANY_CASE = HtmlTags.names("type dir lang align");

  private final String written;
  private final List<Compound> compounds = new ArrayList<>();
  private String key = "*";
  private String part = "";
  private int specificity;
  private int compoundStart;
  private Applies isKnown = Applies.YES;

  private SelectorParser(String written) {
    this.written = written;
  }

  /// Empty if it is no selector, and so styles nothing.
  static Optional<CssSelector> parse(String written) {
    if (written.length() > MAX_LENGTH) {
      var unknown = new Compound(' ', List.of((_, _) -> Applies.UNKNOWN));
      return Optional.of(new CssSelector(List.of(unknown), "*", "", 0, Applies.UNKNOWN));
    }
    return new SelectorParser(written).read(List.of());
  }

  /// @param anchor the tests of a compound that comes before all that is written, if there is one
  private Optional<CssSelector> read(List<Test> anchor) {
    if (!anchor.isEmpty()) {
      compounds.add(new Compound(' ', anchor));
    }
    var tests = new ArrayList<Test>();
    char combinator = ' ';
    Matcher between = COMBINATOR.matcher(written);
    for (int at = 0; at < written.length(); ) {
      if (between.region(at, written.length()).lookingAt()) {
        // It needs a compound on each side, and none may follow a pseudo-element.
        boolean lacksLeft = at == compoundStart && (at > 0 || anchor.isEmpty());
        if (lacksLeft || between.end() == written.length() || !part.isEmpty()) {
          return Optional.empty();
        }
        if (at > 0) {
          compounds.add(new Compound(combinator, tests));
        }
        tests = new ArrayList<>();
        combinator = between.group(1) == null ? ' ' : between.group(1).charAt(0);
        key = "*";
        at = between.end();
        compoundStart = at;
      } else {
        at = written.charAt(at) == '[' ? addAttribute(at, tests) : addSimple(at, tests);
      }
      if (at < 0) {
        return Optional.empty();
      }
    }
    compounds.add(new Compound(combinator, tests));
    return Optional.of(new CssSelector(compounds, key, part, specificity, isKnown))
        .filter(_ -> isKnown != Applies.NO);
  }

  /// Returns where it ends, or -1.
  private int addSimple(int from, List<Test> tests) {
    Matcher simple = SIMPLE.matcher(written).region(from, written.length());
    // A tag comes first in its compound. Old sheets write `*html` for browsers that overlook that.
    if (!simple.lookingAt() || (simple.group(2) == null && from > compoundStart)) {
      return -1;
    } else if (simple.group(3) == null) {
      return simple.end();
    }
    String sign = simple.group(2) == null ? "" : simple.group(2);
    String name = CssSyntax.unescaped(simple.group(3));
    String lower = name.toLowerCase(Locale.ROOT);
    boolean isCall = written.startsWith("(", simple.end());
    int end = isCall ? CssSyntax.find(written, simple.end() + 1, ")") : simple.end() - 1;
    if (!beginsName(simple.start(3), simple.end(3))) {
      return -1;
    } else if (name.contains("|") && !written.contains("\\|")) {
      isKnown = isKnown.and(Applies.UNKNOWN);
    } else if (sign.startsWith(":")
        && !OLD_PARTS.contains(lower)
        && !(sign.equals(":") && OF_SELECTORS.contains(lower))) {
      isKnown = isKnown.and(PseudoClasses.isKnown(sign, lower));
    }
    if (sign.equals("::") || (sign.equals(":") && OLD_PARTS.contains(lower))) {
      part += lower;
    } else if (sign.equals(":")) {
      tests.add(pseudoClass(lower, isCall ? written.substring(simple.end() + 1, end).strip() : ""));
    } else if (sign.isEmpty()) {
      key = lower.replace('|', ':');
      String tag = key;
      tests.add(testOf(it -> it.nameIs(tag)));
      specificity++;
    } else {
      key = sign + lower;
      String attribute = sign.equals("#") ? "id" : "class";
      tests.add((it, page) -> Applies.of(hasWord(it.attr(attribute), name, page.ignoresCase)));
      specificity += sign.equals("#") ? ID : CLASS;
    }
    return end + 1;
  }

  private boolean beginsName(int from, int end) {
    int at = written.charAt(from) == '-' ? from + 1 : from;
    return at < end && (written.charAt(at) < '0' || written.charAt(at) > '9');
  }

  private int addAttribute(int from, List<Test> tests) {
    int end = CssSyntax.find(written, from + 1, "]");
    Matcher parts = ATTRIBUTE.matcher(written).region(from + 1, end);
    if (!parts.matches()) {
      return -1;
    }
    String name = CssSyntax.unescaped(parts.group(1)).replace('|', ':');
    String given =
        parts.group(3) != null
            ? parts.group(3)
            : parts.group(4) != null ? parts.group(4) : parts.group(5);
    String how = parts.group(2);
    boolean ignoresCase = "i".equalsIgnoreCase(parts.group(6)) || IN_ANY_CASE.contains(name);
    String wanted = given == null ? "" : CssSyntax.unescaped(given);
    tests.add(
        testOf(it ->
            it.hasAttr(name) && (how == null || holds(it.attr(name), how, wanted, ignoresCase))));
    specificity += CLASS;
    return end + 1;
  }

  private static boolean holds(String value, String how, String wanted, boolean ignoresCase) {
    int length = wanted.length();
    boolean begins = value.regionMatches(ignoresCase, 0, wanted, 0, length);
    return switch (how) {
      case "" -> begins && value.length() == length;
      case "|" -> begins && (value.length() == length || value.charAt(length) == '-');
      case "^" -> length > 0 && begins;
      case "$" ->
          length > 0
              && value.regionMatches(ignoresCase, value.length() - length, wanted, 0, length);
      case "~" -> hasWord(value, wanted, ignoresCase);
      default ->
          length > 0
              && (ignoresCase
                  ? value.toLowerCase(Locale.ROOT).contains(wanted.toLowerCase(Locale.ROOT))
                  : value.contains(wanted));
    };
  }

  private static boolean hasWord(String words, String wanted, boolean ignoresCase) {
    for (int from = 0, end = 0; from < words.length(); from = ++end) {
      while (end < words.length() && words.charAt(end) > ' ') {
        end++;
      }
      if (end - from == wanted.length()
          && words.regionMatches(ignoresCase, from, wanted, 0, wanted.length())) {
        return true;
      }
    }
    return false;
  }

  private Test pseudoClass(String name, String argument) {
    if (!OF_SELECTORS.contains(name)) {
      specificity += CLASS;
      return PseudoClasses.named(name, argument);
    }
    List<Test> anchor =
        name.equals("has") ? List.of((it, page) -> Applies.of(it == page.anchor)) : List.of();
    List<CssSelector> choices =
        CssSyntax.split(argument, ",").stream()
            .flatMap(it -> new SelectorParser(it).read(anchor).stream())
            .toList();
    // Only these two pass over a choice that they do not know.
    if (!name.equals("is") && !name.equals("where")) {
      isKnown = isKnown.and(Applies.of(choices.size() == CssSyntax.split(argument, ",").size()));
      choices.forEach(it -> isKnown = isKnown.and(it.isKnown()));
    }
    if (!name.equals("where")) {
      specificity += choices.stream().mapToInt(CssSelector::specificity).max().orElse(0);
    }
    Test any =
        (element, page) -> {
          Applies found = Applies.NO;
          for (int at = 0; at < choices.size() && found != Applies.YES; at++) {
            found = found.or(choices.get(at).to(element, page));
          }
          return found;
        };
    return switch (name) {
      case "not" -> (element, page) -> any.to(element, page).not();
      case "has" -> PseudoClasses.has(any, argument.matches("(?s)(.*,\\s*)?[+~].*"));
      default -> any;
    };
  }

  static Test testOf(Predicate<Element> isSo) {
    return (element, _) -> Applies.of(isSo.test(element));
  }
}
