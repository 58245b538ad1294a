package org.quillhouse.node.ninjs;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.regex.Pattern;
import org.jsoup.nodes.Document;
import org.jsoup.nodes.Element;
import org.jsoup.nodes.Node;
import org.jsoup.nodes.TextNode;
import org.jsoup.parser.Parser;
import org.jsoup.select.NodeFilter;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.ninjs.StyledLines.Gap;
import org.quillhouse.text.format.FormattedText;
import org.quillhouse.text.format.Style;

/// One walk over a parsed page. Customers also get the plain text, so **whatever would be false
/// there is spelled out**, in the same words as the editor uses for a paste. Used once.
final class HtmlWalk implements NodeFilter {
  private static final Set<String> UNSHOWN =
      names(
          "script style template noscript title img picture svg video audio iframe object embed canvas select textarea input button annotation annotation-xml mphantom");

  private static final Set<String> BLOCKS =
      names(
          "address article aside blockquote body br caption center dd details dialog dir div dl dt fieldset figcaption figure footer form h1 h2 h3 h4 h5 h6 header hgroup hr legend li listing main menu nav ol p pre search section summary table tbody td tfoot th thead tr ul xmp");

  /// An element that is neither is on the line in running text, as NITF's `org` is, and else a
  /// block, as its `hl1` is.
  private static final Set<String> INLINE =
      names(
          "a abbr b bdi bdo big cite code data del dfn em font i ins kbd label mark nobr q s samp small span strike strong sub sup time tt u var wbr");

  /// The parts of a formula that read from left to right.
  private static final Set<String> PLAIN_MATH =
      names("math semantics mrow mstyle mpadded mspace mi mn mo ms mtext mfrac msup msub msqrt");

  /// Those that lose nothing, but for their attributes.
  private static final Set<String> KEPT =
      names(
          "a b strong i em sup q span p div section article main header footer br h1 h2 h3 h4 h5 h6 ul ol li table thead tbody tfoot tr td th body");

  /// Digits on the two sides of these elements' edges are one number.
  private static final Set<String> ON_THE_LINE = names("a b strong i em u span");

  private static final String FIGURES = "0123456789+-−–=()";
  private static final String RAISED = "⁰¹²³⁴⁵⁶⁷⁸⁹⁺⁻⁻⁻⁼⁽⁾";
  private static final String LOWERED = "₀₁₂₃₄₅₆₇₈₉₊₋₋₋₌₍₎";

  /// These read the same on the line: signs, a note in brackets, and the endings of ordinals.
  private static final Pattern NEEDS_NO_RAISING =
      Pattern.compile("(?iu)[^\\p{L}\\p{Nd}]+|\\[.*]|st|nd|rd|th|er?|re|ère|ème|[oºª]");

  /// What holds inside one element.
  private static final class Scope {
    Map<Style, String> styles = Map.of();
    IntUnaryOperator spelling = IntUnaryOperator.identity();
    boolean keepsSpaces;
    boolean isStruck;
    boolean isInSymbolFont;

    /// Inside a cell or an item, which must stay one line.
    boolean isOneLine;

    @Nullable HtmlList list;
    @Nullable HtmlTable table;

    // These are not inherited.
    Gap gap = Gap.NONE;
    String closing = "";
    boolean mayMoveDigits;
    boolean isRunningText;
    boolean hasHadChild;

    Scope inner() {
      var inner = new Scope();
      inner.styles = styles;
      inner.spelling = spelling;
      inner.keepsSpaces = keepsSpaces;
      inner.isStruck = isStruck;
      inner.isInSymbolFont = isInSymbolFont;
      inner.isOneLine = isOneLine;
      inner.list = list;
      inner.table = table;
      return inner;
    }

    /// @param value null takes the style off, and so any style of paragraphs
    void set(Style style, @Nullable String value) {
      var next = new EnumMap<Style, String>(Style.class);
      next.putAll(styles);
      next.keySet().removeIf(it -> it == style || (it.isOfParagraphs() && style.isOfParagraphs()));
      if (value != null) {
        next.put(style, value);
      }
      styles = next;
    }
  }

  private final boolean isExported;
  private final Consumer<String> drop;
  private final StyledLines out = new StyledLines();
  private final Deque<Scope> scopes = new ArrayDeque<>();
  private boolean isAtDoubtfulEdge;

  /// @param isExported whether to read it as Quillhouse writes it, with every space of a paragraph
  HtmlWalk(boolean isExported, Consumer<String> drop) {
    this.isExported = isExported;
    this.drop = drop;
    scopes.push(new Scope());
  }

  FormattedText read(Document page) {
    if (page.selectFirst("style, link, [class]") != null) {
      drop.accept("classes and style sheets, so whatever they struck out, raised or hid is plain");
    }
    page.head().children().stream()
        .filter(it -> it.nameIs("title") || it.nameIs("script"))
        .forEach(it -> drop.accept("<" + it.normalName() + ">"));
    page.body().filter(this);
    return out.finish();
  }

  @Override
  public FilterResult head(Node node, int depth) {
    if (node instanceof TextNode text) {
      if (!text.isBlank() || !isMath(text.parent())) {
        text.getWholeText().codePoints().forEach(this::onCharacter);
      }
    } else if (node.nameIs("rp")) {
      return FilterResult.SKIP_ENTIRELY;
    } else if (node instanceof Element element) {
      var css = new InlineCss(element);
      if (UNSHOWN.contains(element.normalName()) || css.hides()) {
        drop.accept(css.hides() ? "hidden words" : "<" + element.normalName() + ">");
        isAtDoubtfulEdge = true;
        return FilterResult.SKIP_ENTIRELY;
      }
      enter(element, css);
    }
    return FilterResult.CONTINUE;
  }

  @Override
  public FilterResult tail(Node node, int depth) {
    if (node instanceof Element element) {
      Scope scope = scopes.pop();
      out.addClosing(scope.closing);
      if (element.nameIs("li") || !scope.closing.isEmpty()) {
        out.endLabel();
      }
      if (element.nameIs("tr") && scope.table != null && !scopes.element().isOneLine) {
        addTabs(scope.table.endRow(), scope);
      }
      out.ask(scope.gap, scopes.element().styles);
      isAtDoubtfulEdge |= scope.mayMoveDigits;
    }
    return FilterResult.CONTINUE;
  }

  private void onCharacter(int character) {
    Scope scope = scopes.element();
    if (scope.keepsSpaces && (character == '\n' || character == '\r')) {
      out.ask(scope.isOneLine ? Gap.SLASH : Gap.LINE, scope.styles);
    } else if (" \t\n\r\f".indexOf(character) >= 0
        && (!scope.keepsSpaces || (character == '\t' && scope.styles.containsKey(Style.ROW)))) {
      out.ask(Gap.SPACE, scope.styles);
    } else {
      int spelled =
          scope.spelling.applyAsInt(scope.isInSymbolFont ? SymbolFont.shown(character) : character);
      if (isAtDoubtfulEdge && !isExported && Character.isDigit(spelled) && out.endsWithDigit()) {
        drop.accept("how touching figures were drawn, so [?] is between them");
        add("[?]", scope);
      }
      isAtDoubtfulEdge = false;
      out.add(spelled, scope.styles);
    }
  }

  private void enter(Element element, InlineCss css) {
    String name = element.normalName();
    Scope outer = scopes.element();
    Scope scope = outer.inner();
    scopes.push(scope);
    if (!KEPT.contains(name)) {
      drop.accept("<" + name + ">, but not its words");
    }
    if (element.hasAttr("style")) {
      drop.accept("styles other than bold, italic and superscript");
    }
    boolean isInline = INLINE.contains(name) || (outer.isRunningText && !BLOCKS.contains(name));
    scope.isRunningText =
        isInline || name.matches("p|h[1-6]|li|t[dh]|math|ruby") || !element.ownText().isEmpty();
    if (!isInline || css.makesBlock()) {
      enterBlock(element, outer, scope);
    }
    css.font().ifPresent(it -> scope.isInSymbolFont = it.equals("symbol"));
    if (isMath(element)) {
      enterMath(element, outer, scope);
    }
    scope.mayMoveDigits =
        !ON_THE_LINE.contains(name) || element.hasAttr("class") || element.hasAttr("style");
    isAtDoubtfulEdge |= scope.mayMoveDigits;
    css.isBold(name.equals("b") || name.equals("strong"))
        .ifPresent(it -> scope.set(Style.BOLD, it ? Style.ON : null));
    if (name.equals("i") || name.equals("em") || css.isItalic()) {
      scope.set(Style.ITALIC, Style.ON);
    }
    if (name.equals("a") && element.hasAttr("href")) {
      enterLink(element.attr("href").strip(), scope);
    }
    if (!scope.isStruck && (name.matches("s|strike|del") || css.strikesOut())) {
      scope.isStruck = true;
      wrap(element, "[struck out: ", "]", scope);
    }
    if (name.equals("sup") || css.isAligned("super")) {
      enterRaised(element, scope);
    } else if (name.equals("sub") || css.isAligned("sub")) {
      moveOffTheLine(element, LOWERED, "_(", scope);
    } else if (name.equals("q")) {
      wrap(element, "“", "”", scope);
    } else if (name.equals("rt")) {
      wrap(element, "(", ")", scope);
    } else if (name.equals("figcaption")) {
      wrap(element, "[Picture caption: ", "]", scope);
    }
  }

  private static boolean isMath(@Nullable Element element) {
    return element != null && element.tag().namespace().equals(Parser.NamespaceMathml);
  }

  /// A layout with no usual spelling is named, with its parts in their order.
  private void enterMath(Element element, Scope outer, Scope scope) {
    String name = element.normalName();
    Element parent = element.parent();
    String within = parent != null && isMath(parent) ? parent.normalName() : "math";
    boolean isFirst = !outer.hasHadChild;
    outer.hasHadChild = true;
    if (within.equals("mfrac")) {
      add(isFirst ? "" : "/", outer);
    } else if (!isFirst && !PLAIN_MATH.contains(within)) {
      add(",", outer);
      out.ask(Gap.SPACE, outer.styles);
    }
    if (!isFirst && within.equals("msup")) {
      moveOffTheLine(element, RAISED, "^(", scope);
    } else if (!isFirst && within.equals("msub")) {
      moveOffTheLine(element, LOWERED, "_(", scope);
    } else if (within.matches("mfrac|msup|msub") && !name.matches("mn|mi")) {
      wrap(element, "(", ")", scope);
    }
    if (name.equals("mfrac") && out.endsWithDigit()) {
      out.ask(Gap.SPACE, outer.styles);
    } else if (name.equals("msqrt")) {
      wrap(element, "√(", ")", scope);
    } else if (!PLAIN_MATH.contains(name)) {
      wrap(element, "[" + name + ": ", "]", scope);
    }
  }

  private void enterBlock(Element element, Scope outer, Scope scope) {
    String name = element.normalName();
    boolean isInCell = outer.isOneLine && outer.styles.containsKey(Style.ROW);
    scope.gap = outer.isOneLine ? Gap.SLASH : Gap.LINE;
    scope.keepsSpaces |= name.equals("pre") || (isExported && name.matches("p|h2|li|td"));
    if (name.equals("ul") || name.equals("ol")) {
      scope.list = new HtmlList(element);
    }
    if (!isInCell && name.matches("ul|ol|table")) {
      scope.gap = Gap.LINE;
      scope.isOneLine = false;
      scope.table = name.equals("table") ? new HtmlTable() : null;
      scope.set(Style.ROW, null);
      out.ask(outer.isOneLine ? Gap.LINE : Gap.NEW_GROUP, Map.of());
    } else if (!isInCell && name.matches("t[dh]") && scope.table != null) {
      scope.gap = Gap.NONE;
      scope.isOneLine = true;
      addTabs(scope.table.beginCell(element), scope);
    } else if (name.equals("li")) {
      enterItem(element, isInCell, scope);
    } else {
      if (!outer.isOneLine && name.matches("tr|h[1-6]")) {
        scope.set(name.equals("tr") ? Style.ROW : Style.SUBHEAD, Style.ON);
      }
      out.ask(scope.gap, outer.styles);
    }
  }

  private void enterItem(Element item, boolean isInCell, Scope scope) {
    HtmlList list = scope.list;
    boolean isNumbered = list != null && list.isNumbered();
    String label =
        list != null && isNumbered && !isExported && (isInCell || !list.isOneTwoThree())
            ? list.numberOf(item) + "."
            : "";
    if (!isInCell) {
      scope.gap = Gap.LINE;
      scope.isOneLine = true;
      scope.set(isNumbered ? Style.NUMBER : Style.BULLET, label.isEmpty() ? Style.ON : null);
    }
    out.ask(scope.gap, scope.styles);
    if (!label.isEmpty()) {
      add(label, scope);
      out.askForLabelsSpace(scope.styles);
    }
  }

  private void enterLink(String address, Scope scope) {
    if (Style.LINK.takes(address)) {
      scope.set(Style.LINK, address);
    } else {
      drop.accept("links whose address is not a whole http, https, mailto or tel one");
    }
  }

  /// After a digit, a superscript would be another number in the plain text.
  private void enterRaised(Element element, Scope scope) {
    if (isExported || !out.endsWithDigit() || NEEDS_NO_RAISING.matcher(element.text()).matches()) {
      scope.set(Style.SUPERSCRIPT, Style.ON);
    } else {
      moveOffTheLine(element, RAISED, "^(", scope);
    }
  }

  private void moveOffTheLine(Element element, String forms, String otherwise, Scope scope) {
    if (element.text().chars().allMatch(it -> FIGURES.indexOf(it) >= 0)) {
      scope.spelling = it -> FIGURES.indexOf(it) < 0 ? it : forms.charAt(FIGURES.indexOf(it));
    } else {
      wrap(element, otherwise, ")", scope);
    }
  }

  private void wrap(Element element, String opening, String closing, Scope scope) {
    if (element.hasText()) {
      add(opening.stripTrailing(), scope);
      if (opening.endsWith(" ")) {
        out.askForLabelsSpace(scope.styles);
      }
      scope.closing = closing + scope.closing;
    }
  }

  private void addTabs(int count, Scope scope) {
    add("\t".repeat(count), scope);
  }

  private void add(String words, Scope scope) {
    words.codePoints().forEach(it -> out.add(it, scope.styles));
  }

  private static Set<String> names(String spaced) {
    return Set.of(spaced.split(" ", -1));
  }
}
