package org.quillhouse.node.ninjs;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jsoup.nodes.Element;
import org.quillhouse.node.http.HttpProblem;

/// The cascade of a page's own style sheets and `style` attributes, on a desk's screen. Word, Excel
/// and Google Docs all strike out, raise and hide by class. A rule that could do so, and of which
/// it cannot be worked out whether it applies, refuses the page.
final class StyleSheets {
  static final String NOT_APPLIED =
      "style sheets that are not in the HTML, so whatever their classes struck out, raised or hid is plain";

  private static final int SCREEN_PIXELS = 1_280;
  private static final int MAX_DEPTH = 8;

  /// For each character: a few copies, or a string and its entry for every two.
  private static final int BYTES_TO_COPY = 12;

  private static final int BYTES_TO_SPLIT = 128;

  private static final Pattern CLASS = Pattern.compile("\\.[\\w-]++");
  private static final Pattern WIDTH =
      Pattern.compile("\\( *(min|max)-(?:device-)?width *:(.*)\\)");
  private static final Pattern CHANGES_MEANING =
      Pattern.compile(
          "(?s)display=none|visibility=(hidden|collapse)|opacity=0|font-size=0[a-z]*|content=(?!none|normal).*[\\p{L}\\d−-].*"
              + "|.*line-through.*|(vertical-align|font-variant-position)=(super|sub)");

  /// What the rules around a rule say of it.
  private record Within(List<String> selectors, boolean isCertain, boolean isInLayer, int depth) {
    Within inner(List<String> selectors, boolean isCertain, boolean isInLayer) {
      return new Within(
          selectors, this.isCertain && isCertain, this.isInLayer || isInLayer, depth + 1);
    }
  }

  private record Rule(
      String written, CssSelector selector, Declarations declared, Within within, int order) {}

  private static final Comparator<Rule> WEAKEST_FIRST =
      Comparator.comparing((Rule it) -> !it.within.isInLayer)
          .thenComparingInt(it -> it.selector.specificity())
          .thenComparingInt(Rule::order);

  private final PagePlaces places;
  private final Animations animations;
  private final ReadingCost cost;
  private final Consumer<String> drop;

  /// By the part of an element that they style, and then by their selectors' keys.
  private final Map<String, Map<String, List<Rule>>> rules = new HashMap<>();

  private final Set<String> classes = new HashSet<>();
  private final Map<String, Declarations> attributes = new HashMap<>();
  private final Map<String, List<String>> classKeys = new HashMap<>();
  private int order;

  StyleSheets(Element page, ReadingCost cost, Consumer<String> drop) {
    places = new PagePlaces(page, cost);
    animations = new Animations(cost);
    this.cost = cost;
    this.drop = drop;
    for (Element sheet : page.getElementsByTag("style")) {
      Applies applies = appliesOn(sheet.attr("media"));
      if (applies != Applies.NO
          && sheet.attr("type").matches("(?i)(text/css)?")
          && sheet.closest("template, noscript") == null) {
        String written = sheet.data() + sheet.wholeOwnText();
        cost.before(written, BYTES_TO_COPY);
        String css = written.replace("<!--", " ").replace("-->", " ");
        read(
            CssSyntax.withoutComments(css),
            new Within(List.of(), applies == Applies.YES, false, 0));
      }
      cost.step();
    }
  }

  /// Whether the sheets speak of one of its classes, and so are those that were meant for it.
  boolean knowsClassOf(Element element) {
    return !Collections.disjoint(classes, classKeysOf(element));
  }

  /// The values that win. The caller must not change them.
  ///
  /// @param part as in [CssSelector]
  Map<String, String> of(Element element, String part, ElementStyle outer) {
    String style = part.isEmpty() ? element.attr("style") : "";
    if (style.isEmpty() && !rules.containsKey(part)) {
      return Map.of();
    }
    var all = new ArrayList<Declarations>(2);
    matching(element, part).forEach(it -> all.add(it.declared));
    if (!style.isEmpty()) {
      all.add(attributes.computeIfAbsent(style, this::declaredIn));
    }
    if (all.size() <= 1 && (all.isEmpty() || all.getFirst().important.isEmpty())) {
      return all.isEmpty() ? Map.of() : animations.atRest(all.getFirst().normal, outer);
    }
    var won = new HashMap<String, String>();
    all.forEach(it -> won.putAll(it.normal));
    all.forEach(it -> won.putAll(it.important));
    Map<String, String> rested = animations.atRest(won, outer);
    // No animation changes what is important.
    all.forEach(it -> rested.putAll(it.important));
    return rested;
  }

  /// Such as `.note`. A page has few lists of classes, and has each many times.
  private List<String> classKeysOf(Element element) {
    List<String> known = classKeys.get(element.attr("class"));
    if (known == null) {
      cost.before(element.attr("class"), BYTES_TO_SPLIT);
      known = element.classNames().stream().map(it -> "." + lower(it)).toList();
      classKeys.put(element.attr("class"), known);
    }
    return known;
  }

  private Declarations declaredIn(String style) {
    cost.before(style, BYTES_TO_COPY);
    var declared = new Declarations();
    CssSyntax.forEachItem(
        CssSyntax.withoutComments(style),
        (declaration, _) -> {
          cost.step();
          declared.add(declaration);
        });
    return declared;
  }

  private List<Rule> matching(Element element, String part) {
    Map<String, List<Rule>> byKey = rules.get(part);
    if (byKey == null) {
      return List.of();
    }
    var found = new ArrayList<Rule>(0);
    addMatching(byKey, "*", element, found);
    addMatching(byKey, element.normalName(), element, found);
    if (element.hasAttr("id")) {
      addMatching(byKey, "#" + lower(element.id()), element, found);
    }
    if (element.hasAttr("class")) {
      classKeysOf(element).forEach(it -> addMatching(byKey, it, element, found));
    }
    found.sort(WEAKEST_FIRST);
    return found;
  }

  private void addMatching(
      Map<String, List<Rule>> byKey, String key, Element element, List<Rule> found) {
    for (Rule rule : byKey.getOrDefault(key, List.of())) {
      Applies applies = rule.selector.to(element, places);
      if (applies == Applies.NO) {
        continue;
      }
      if (applies == Applies.YES && rule.within.isCertain) {
        found.add(rule);
      } else if (changesMeaning(rule.declared) && element.hasText()) {
        throw HttpProblem.badRequest(
            "A rule of the HTML's style sheet may hide, strike out, raise or add words, and only a"
                + " browser can tell which. Take out the rule for "
                + rule.written.substring(0, Math.min(100, rule.written.length())));
      }
    }
  }

  private static boolean changesMeaning(Declarations declared) {
    return List.of(declared.normal, declared.important).stream()
        .flatMap(it -> it.entrySet().stream())
        .anyMatch(it ->
            it.getValue().length() > Declarations.MAX_VALUE_LENGTH
                ? it.getKey().equals("content") && !it.getValue().startsWith("url(")
                : !it.getKey().startsWith("--")
                    && CHANGES_MEANING.matcher(it.getKey() + "=" + it.getValue()).matches());
  }

  private void read(String css, Within within) {
    if (within.depth > MAX_DEPTH) {
      throw HttpProblem.badRequest("The HTML's style sheet has rules nested over 8 deep.");
    }
    var declared = new Declarations();
    int place = order++;
    cost.before(css, BYTES_TO_COPY);
    CssSyntax.forEachItem(
        css,
        (head, body) -> {
          cost.step();
          if (body == null && lower(head).startsWith("@import")) {
            drop.accept(NOT_APPLIED);
          } else if (body == null) {
            declared.add(head);
          } else if (head.startsWith("@")) {
            readAtRule(head, body, within);
          } else if (!head.endsWith(",") && !head.startsWith(",")) {
            cost.before(head, BYTES_TO_SPLIT);
            CLASS.matcher(head).results().forEach(it -> classes.add(lower(it.group())));
            read(body, within.inner(selectorsOf(head, within.selectors), true, false));
          }
        });
    if (!declared.isEmpty()) {
      addRules(declared, within, place);
    }
  }

  /// A browser passes over a whole list for one selector that it does not know.
  private void addRules(Declarations declared, Within within, int place) {
    List<CssSelector> selectors = new ArrayList<>(within.selectors.size());
    Applies isRead = Applies.YES;
    for (String written : within.selectors) {
      cost.step();
      Optional<CssSelector> selector = SelectorParser.parse(written);
      isRead = isRead.and(selector.map(CssSelector::isKnown).orElse(Applies.NO));
      if (isRead == Applies.NO) {
        return;
      }
      selectors.add(selector.orElseThrow());
    }
    Within around = isRead == Applies.YES ? within : within.inner(within.selectors, false, false);
    for (int at = 0; at < selectors.size(); at++) {
      CssSelector it = selectors.get(at);
      rules
          .computeIfAbsent(it.part(), _ -> new HashMap<>())
          .computeIfAbsent(it.key(), _ -> new ArrayList<>())
          .add(new Rule(within.selectors.get(at), it, declared, around, place));
    }
  }

  private List<String> selectorsOf(String head, List<String> outer) {
    List<String> own = CssSyntax.split(head, ",");
    var all = new ArrayList<String>();
    for (String parent : outer) {
      for (String each : own) {
        cost.step();
        // One that is cut is too long to be worked out anyway.
        String one = each.substring(0, Math.min(each.length(), SelectorParser.MAX_LENGTH + 1));
        String around =
            parent.substring(0, Math.min(parent.length(), SelectorParser.MAX_LENGTH + 1));
        all.add(one.contains("&") ? one.replace("&", around) : around + " " + one);
      }
    }
    return outer.isEmpty() ? own : all;
  }

  private void readAtRule(String written, String body, Within within) {
    String head = lower(written);
    if (head.matches("(?s)@(-webkit-)?keyframes\\s.*")) {
      cost.before(body, BYTES_TO_SPLIT);
      animations.read(written.replaceAll("^\\S++|[\"']", "").strip(), body);
      return;
    }
    Applies applies =
        head.startsWith("@media")
            ? appliesOn(head.substring("@media".length()))
            : head.startsWith("@layer")
                ? Applies.YES
                : head.matches("(?s)@(supports|container|scope).*") ? Applies.UNKNOWN : Applies.NO;
    if (applies != Applies.NO) {
      read(body, within.inner(within.selectors, applies == Applies.YES, head.startsWith("@layer")));
    }
  }

  /// A list applies if any of its queries does, and a query if all its conditions do.
  private static Applies appliesOn(String media) {
    if (media.length() > Declarations.MAX_VALUE_LENGTH) {
      return Applies.UNKNOWN;
    }
    return CssSyntax.split(lower(media), ",").stream()
        .map(query ->
            CssSyntax.split(query, " \t\n").stream()
                .map(it -> query.startsWith("not") ? Applies.UNKNOWN : holds(it))
                .min(Comparator.naturalOrder())
                .orElse(Applies.YES))
        .max(Comparator.naturalOrder())
        .orElse(Applies.YES);
  }

  private static Applies holds(String condition) {
    Matcher width =
        WIDTH.matcher(
            condition
                .replaceFirst("width *<=?", "max-width:")
                .replaceFirst("width *>=?", "min-width:"));
    double pixels = width.matches() ? CssValues.pixels(width.group(2).strip(), 16) : Double.NaN;
    if (!Double.isNaN(pixels)) {
      boolean fits =
          width.group(1).equals("min") ? pixels <= SCREEN_PIXELS : pixels >= SCREEN_PIXELS;
      return fits ? Applies.YES : Applies.NO;
    } else if (condition.matches("only|and|all|screen")) {
      return Applies.YES;
    }
    return condition.matches("[a-z]+|\\( *prefers-.*(dark|reduce) *\\)")
        ? Applies.NO
        : Applies.UNKNOWN;
  }

  private static String lower(String name) {
    return name.toLowerCase(Locale.ROOT);
  }
}
