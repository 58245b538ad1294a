package org.quillhouse.node.ninjs;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jsoup.nodes.Comment;
import org.jsoup.nodes.Element;
import org.jsoup.nodes.Node;
import org.jsoup.nodes.TextNode;
import org.jsoup.nodes.XmlDeclaration;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.ninjs.Shown.Box;
import org.quillhouse.node.ninjs.Shown.Display;
import org.quillhouse.node.ninjs.Shown.Follows;
import org.quillhouse.node.ninjs.Shown.Run;

/// **What a browser shows of a parsed page**, as a tree of [Shown] parts. Every word that is left
/// out of it is named as dropped. It is built in O(page), but for the matching of selectors.
final class ShownPage {
  private static final int MAX_DEPTH = 1_000;

  /// Longer words are no figure, ordinal or list's number.
  private static final int MAX_SHORT_LETTERS = 64;

  private static final String HIDDEN = "hidden words";
  private static final Pattern CONDITION =
      Pattern.compile("\\s*+(\\[(end)?if[^]]*+]>?(<!)?|(<!)?\\[endif]|(Start|End)Fragment|)\\s*+");
  private static final Pattern REVERSIBLE =
      Pattern.compile("[\\p{Nd}\\p{IsLatin}]\\P{L}{0,2}[\\p{Nd}\\p{IsLatin}]");

  /// What an element passes on to those inside it, besides its [Look].
  ///
  /// @param block the nearest one, or null at the top
  /// @param isFlexible whether each of its children is a block
  private record Around(
      Look look,
      ElementStyle style,
      @Nullable Box block,
      Bars.Frame frame,
      HtmlList list,
      boolean isRunningText,
      boolean isFlexible,
      boolean isConcealed,
      boolean isRightToLeft,
      int depth) {}

  private final ReadingCost cost;
  private final Consumer<String> drop;
  private final StyleSheets sheets;
  private final List<Run> runs = new ArrayList<>();
  private Follows last = Follows.BREAK;
  private boolean hidesWords;

  final Box root;

  ShownPage(Element page, ReadingCost cost, Consumer<String> drop) {
    this.cost = cost;
    this.drop = drop;
    sheets = new StyleSheets(page, cost, drop);
    root = new Box(page, Display.BLOCK, Look.PLAIN);
    var strays = new HtmlList(page);
    addChildren(
        root,
        new Around(
            Look.PLAIN,
            ElementStyle.NONE,
            null,
            new Bars.Frame(page, ElementStyle.NONE),
            strays,
            false,
            false,
            false,
            false,
            0));
    strays.number(drop);
    root.endRun = runs.size();
    if (hidesWords && runs.isEmpty()) {
      // A script may have been meant to show them.
      throw HttpProblem.badRequest("The HTML shows no words, since it hides all that it has.");
    }
    MovedFigures.markIn(runs);
  }

  /// Without spaces. Empty if there are many.
  String shortWordsOf(Box box) {
    return shortWordsOf(runs.subList(box.firstRun, box.endRun));
  }

  static String shortWordsOf(List<Run> runs) {
    var letters = new StringBuilder();
    for (Run run : runs) {
      if (letters.length() > MAX_SHORT_LETTERS || run.text.length() > 8 * MAX_SHORT_LETTERS) {
        return "";
      }
      run.text.codePoints().filter(Shown::isLetter).forEach(letters::appendCodePoint);
    }
    return letters.length() > MAX_SHORT_LETTERS ? "" : letters.toString();
  }

  /// Whether a digit on the line touches the end of those words.
  boolean isBeforeDigit(Box box) {
    Run next = box.endRun < runs.size() ? runs.get(box.endRun) : null;
    return next != null
        && next.follows == Follows.LETTER
        && next.shift == null
        && !next.look.position().isSpelledOut()
        && Character.isDigit(next.text.codePointAt(0));
  }

  /// Whether the page has written its own marks around those words, or just inside their ends.
  boolean isQuoted(Box box) {
    return (beginsWithMark(box.firstRun) && endsWithMark(box.endRun - 1))
        || (endsWithMark(box.firstRun - 1) && beginsWithMark(box.endRun));
  }

  private boolean beginsWithMark(int run) {
    return run < runs.size() && isMark(runs.get(run).text.strip().charAt(0));
  }

  private boolean endsWithMark(int run) {
    String text = run < 0 ? " " : runs.get(run).text.strip();
    return isMark(text.charAt(text.length() - 1));
  }

  private static boolean isMark(char character) {
    return "\"'«»‘’‚“”„‹›「」『』".indexOf(character) >= 0;
  }

  private void addChildren(Box box, Around inside) {
    Element element = box.element;
    Element summary = element.nameIs("details") ? element.firstElementChild() : null;
    while (summary != null && !summary.nameIs("summary")) {
      summary = summary.nextElementSibling();
    }
    boolean isFolded = element.nameIs("details") && !element.hasAttr("open");
    for (int index = 0; index < element.childNodeSize(); index++) {
      cost.step();
      Node child = element.childNode(index);
      if (isFolded && child != summary) {
        dropIfWords(child, "the words of a closed <details>");
      } else if (child instanceof TextNode text) {
        addText(box, text.getWholeText(), inside);
      } else if (child instanceof Element inner) {
        addElement(box, inner, inside);
      } else if (child instanceof Comment comment) {
        dropComment(comment.getData());
      } else if (child instanceof XmlDeclaration order && order.name().equals("xml-stylesheet")) {
        drop.accept(StyleSheets.NOT_APPLIED);
      }
    }
  }

  private void dropComment(String data) {
    if (data.startsWith("[CDATA[")) {
      throw HttpProblem.badRequest(
          "A browser hides the words of a CDATA section in text/html. If this is XHTML, give it the"
              + " contentType application/xhtml+xml.");
    } else if (!CONDITION.matcher(data).matches()) {
      drop.accept("<!-- comments -->, and any words in them");
    }
  }

  private void addText(Box box, String written, Around around) {
    Look look = around.look;
    int first = 0;
    while (first < written.length() && !Shown.isLetter(written.codePointAt(first))) {
      first += Character.charCount(written.codePointAt(first));
    }
    if (first < written.length()
        && (around.isConcealed || !look.isShown() || look.ink().blendsIn())) {
      dropHidden(look.ink().blendsIn() ? "words in the colour of their background" : HIDDEN);
      passRoom();
      if (isSpace(written.charAt(0)) || isSpace(written.charAt(written.length() - 1))) {
        addText(box, " ", around);
      }
      return;
    }
    if (first < written.length() && look.ink().mayBlendIn()) {
      throw HttpProblem.badRequest(
          "Some words may have the colour of their background, and only a browser can tell. Write"
              + " the two colours as rgb(), hsl() or oklch().");
    }
    for (int at = 0; at < first; at++) {
      last = isSpace(written.charAt(at)) && last != Follows.BREAK ? Follows.SPACE : last;
    }
    if (first == written.length()) {
      if (!HtmlTags.isMath(box.element)) {
        box.children.add(new Run(written, look, null));
      }
      return;
    }
    var run = new Run(SymbolFont.shown(look.font(), written, drop), look, last);
    box.children.add(run);
    runs.add(run);
    last = isSpace(written.charAt(written.length() - 1)) ? Follows.SPACE : Follows.LETTER;
  }

  private static boolean isSpace(char character) {
    return Character.isWhitespace(character) || Character.isSpaceChar(character);
  }

  private void passRoom() {
    last = last == Follows.LETTER ? Follows.SOMETHING : last;
  }

  private void addElement(Box parent, Element element, Around outer) {
    if (outer.depth > MAX_DEPTH) {
      throw HttpProblem.badRequest("The HTML has elements nested over 1,000 deep.");
    }
    ElementStyle style = outer.style.inner(sheets.of(element, "", outer.style));
    if (isLeftOut(element, style)) {
      return;
    }
    Box box = boxFor(element, style, outer);
    Around inside = inside(box, style, outer);
    refuseBar(element, inside, outer);
    String name = element.normalName();
    boolean isApart =
        style.hasRoomBeside()
            || outer.isFlexible
            || style.get("display").startsWith("inline-")
            || !HtmlTags.INLINE.contains(name);
    pass(box, isApart);
    box.firstRun = runs.size();
    if (box.display != Display.ITEM || !addItem(box, inside, outer.list)) {
      addContent(box, "before", inside);
    }
    addChildren(box, inside);
    addContent(box, "after", inside);
    box.endRun = runs.size();
    pass(box, isApart);
    if (inside.list != outer.list) {
      inside.list.number(drop);
    }
    checkOrder(box, style, inside);
    if (!takeAsLabel(box, style, outer.block)) {
      attach(box, parent);
    }
  }

  private void pass(Box edge, boolean isApart) {
    if (edge.display != Display.INLINE) {
      last = Follows.BREAK;
    } else if (isApart) {
      passRoom();
    }
  }

  private boolean isLeftOut(Element element, ElementStyle style) {
    String name = element.normalName();
    if (HtmlTags.UNSHOWN.contains(name) || HtmlTags.REPLACED.contains(name)) {
      dropUnshown(element, style);
      return true;
    } else if (MarginNotes.isOne(element, style)) {
      drop.accept("reviewers' comments");
      return true;
    }
    String display = style.get("display");
    boolean isMarkedHidden =
        element.hasAttr("hidden")
            || element.hasAttr("popover")
            || (name.equals("dialog") && !element.hasAttr("open"));
    boolean isHidden =
        display.equals("none")
            || (isMarkedHidden && display.isEmpty())
            || (name.equals("tr") && style.get("visibility").equals("collapse"));
    if (isHidden) {
      dropIfWords(element, HIDDEN);
    }
    return isHidden;
  }

  private void dropUnshown(Element element, ElementStyle style) {
    cost.step();
    String name = element.normalName();
    switch (name) {
      case "link" -> {
        if (element.attr("rel").toLowerCase(Locale.ROOT).contains("stylesheet")) {
          drop.accept(StyleSheets.NOT_APPLIED);
        }
      }
      case "col", "colgroup" -> {
        if (style.get("visibility").equals("collapse")) {
          throw HttpProblem.badRequest(
              "A table has a column that is hidden by visibility: collapse. Take that column out.");
        }
        element.children().forEach(it -> dropUnshown(it, style.inner(sheets.of(it, "", style))));
      }
      case "head" -> element.children().forEach(it -> dropUnshown(it, style));
      case "meta", "base", "rp", "style" -> {}
      default -> {
        boolean hasWords =
            !name.equals("script") && (element.hasText() || !element.data().isBlank());
        drop.accept("<" + name + (hasWords ? ">, and its words" : ">"));
      }
    }
    if (HtmlTags.REPLACED.contains(name)) {
      passRoom();
    }
  }

  private void dropIfWords(Node node, String part) {
    if (node instanceof Element element
        ? element.hasText() || element.selectFirst("img") != null
        : node instanceof TextNode text && !text.isBlank()) {
      dropHidden(part);
    }
  }

  private void dropHidden(String part) {
    hidesWords = true;
    drop.accept(part);
  }

  private Box boxFor(Element element, ElementStyle style, Around outer) {
    String name = element.normalName();
    if (!HtmlTags.KEPT.contains(name)) {
      drop.accept("<" + name + ">, but not its words");
    }
    if (element.hasAttr("style") || !style.isEmpty()) {
      drop.accept("styles other than bold, italic and superscript");
    }
    String classes =
        element.hasAttr("class") && !sheets.knowsClassOf(element) ? element.className() : "";
    if (!classes.isEmpty()) {
      drop.accept(StyleSheets.NOT_APPLIED);
    }
    Display display = HtmlTags.displayOf(name, style.get("display"), outer.isRunningText);
    if (display == Display.INLINE
        && outer.isFlexible
        && !outer.style.get("display").startsWith("inline")) {
      display = Display.BLOCK;
    } else if (display == Display.CAPTION && isCaptionBelow(element, style, outer.style)) {
      display = Display.LAST_CAPTION;
    }
    Shift shift = shiftOf(element, style, display == Display.INLINE);
    Position position =
        outer
            .look
            .position()
            .inner(element, style, classes, display != Display.INLINE, shift != null);
    var box = new Box(element, display, outer.look.inner(element, style, position));
    box.shift = shift;
    box.hasQuotationMarks = name.equals("q") && !style.get("quotes").equals("none");
    return box;
  }

  private static boolean isCaptionBelow(Element caption, ElementStyle own, ElementStyle table) {
    return (own.get("caption-side") + table.get("caption-side") + caption.attr("align"))
        .startsWith("bottom");
  }

  private static @Nullable Shift shiftOf(Element element, ElementStyle style, boolean isInline) {
    String declared = isInline ? style.get("vertical-align") : "";
    if (!style.isEmpty()) {
      declared += style.get("font-variant-position") + style.get("font-feature-settings");
    }
    if (declared.contains("super") || declared.contains("sups")) {
      return Shift.RAISED;
    } else if (declared.contains("sub")) {
      return Shift.LOWERED;
    }
    return element.nameIs("sup") ? Shift.RAISED : element.nameIs("sub") ? Shift.LOWERED : null;
  }

  private static Around inside(Box box, ElementStyle style, Around outer) {
    Element element = box.element;
    String display = style.get("display");
    boolean hasSize =
        box.display == Display.INLINE
            ? display.startsWith("inline-")
            : box.display == Display.BLOCK || box.display == Display.ITEM;
    String direction =
        style.get("direction").isEmpty() ? element.attr("dir") : style.get("direction");
    boolean isConcealed = outer.isConcealed || style.conceals(hasSize);
    if (!isConcealed && box.look.isShown() && style.mayConceal(hasSize) && element.hasText()) {
      throw HttpProblem.badRequest(
          "A transform may move or turn words out of sight, and only a browser can tell. Take out "
              + (style.get("transform").isEmpty() ? "translate" : style.get("transform")));
    }
    return new Around(
        box.look,
        style,
        box.display == Display.INLINE ? outer.block : box,
        outer.frame.inner(element, style, hasSize),
        HtmlTags.LISTS.contains(element.normalName()) ? new HtmlList(element) : outer.list,
        box.display == Display.INLINE
            || HtmlTags.RUNNING_TEXT.contains(element.normalName())
            || hasOwnText(element),
        display.contains("flex") || display.contains("grid"),
        isConcealed,
        direction.isEmpty() ? outer.isRightToLeft : direction.equalsIgnoreCase("rtl"),
        outer.depth + 1);
  }

  private static boolean hasOwnText(Element element) {
    for (int index = 0; index < element.childNodeSize(); index++) {
      if (element.childNode(index) instanceof TextNode text && !text.isBlank()) {
        return true;
      }
    }
    return false;
  }

  /// Returns whether its `::before` is its marker.
  private boolean addItem(Box item, Around inside, HtmlList list) {
    ElementStyle before = inside.style.inner(sheets.of(item.element, "before", inside.style));
    ElementStyle marker = inside.style.inner(sheets.of(item.element, "marker", inside.style));
    Optional<String> drawn = GeneratedContent.listStyleOf(before, item.element, drop);
    String style =
        GeneratedContent.listStyleOf(marker, item.element, drop)
            .orElseGet(() ->
                marker.get("content").isEmpty()
                    ? item.look.listStyle()
                    : "\"" + GeneratedContent.wordsOf(marker, item.element, drop) + "\"");
    boolean isSeen = !inside.isConcealed && item.look.isShown();
    list.add(item, isSeen ? drawn.filter(it -> !it.equals("disc")).orElse(style) : "none");
    return drawn.isPresent();
  }

  private void addContent(Box box, String part, Around inside) {
    Map<String, String> values = sheets.of(box.element, part, inside.style);
    if (values.isEmpty()) {
      return;
    }
    ElementStyle style = inside.style.inner(values);
    String content = style.get("content");
    box.hasQuotationMarks &= content.isEmpty() || content.endsWith("-quote");
    String words = GeneratedContent.wordsOf(style, box.element, drop);
    if (style.isOutOfFlow() && !content.matches("|none|normal|initial")) {
      Box bar = boxFor(new Element("span").text(words), style, inside);
      refuseBar(bar.element, inside(bar, style, inside), inside);
    }
    if (!words.isEmpty()) {
      // A dash that stands apart is no minus sign.
      boolean isApart =
          style.hasRoomBeside() || style.isOutOfFlow() || !style.get("width").isEmpty();
      Box drawn = boxFor(new Element("span"), style, inside);
      pass(drawn, false);
      drawn.firstRun = runs.size();
      addText(drawn, isApart ? " " + words + " " : words, inside(drawn, style, inside));
      drawn.endRun = runs.size();
      pass(drawn, false);
      attach(drawn, box);
    }
  }

  private void refuseBar(Element element, Around inside, Around outer) {
    ElementStyle style = inside.style;
    if (style.isOutOfFlow()
        && !inside.isConcealed
        && inside.look.ink().isVisible()
        && !style.get("display").equals("none")
        && Bars.mayCoverWords(style, element.hasText(), outer.frame)
        && outer.frame.hasWordsOutside(element, cost)) {
      throw HttpProblem.badRequest(
          "A box with position: absolute may cover words, and only a browser can tell. Take out"
              + " the box, and any words under it.");
    }
  }

  private void checkOrder(Box box, ElementStyle style, Around inside) {
    if (inside.isRightToLeft
        && box.children.stream()
            .anyMatch(
                it -> it.hasWords() && !(it instanceof Box inner && inner.element.nameIs("bdo")))
        && (box.element.nameIs("bdo") || style.get("unicode-bidi").contains("override"))) {
      for (Run run : runs.subList(box.firstRun, box.endRun)) {
        cost.step();
        if (REVERSIBLE.matcher(run.text).find()) {
          throw HttpProblem.badRequest(
              "The HTML draws figures or words backwards, by <bdo> or unicode-bidi. Write them in"
                  + " the order in which they are read.");
        }
      }
    }
  }

  /// Word writes a list as paragraphs, each of which begins with its bullet or its number.
  private boolean takeAsLabel(Box box, ElementStyle style, @Nullable Box paragraph) {
    if (!style.get("mso-list").equals("ignore")
        || paragraph == null
        || paragraph.firstRun != box.firstRun
        || paragraph.display != Display.BLOCK
        || HtmlTags.HEADINGS.contains(paragraph.element.normalName())) {
      return false;
    }
    List<Run> own = runs.subList(box.firstRun, box.endRun);
    String label = shortWordsOf(own);
    if (label.matches("[^\\p{L}\\p{N}]|o") || own.isEmpty()) {
      paragraph.marker = "";
    } else if (label.matches("[\\p{L}\\d.()]+")
        && own.stream().noneMatch(it -> it.look.isStruck() || it.text.strip().contains(" "))) {
      paragraph.marker = label;
    } else {
      return false;
    }
    own.clear();
    last = Follows.BREAK;
    return true;
  }

  private static void attach(Box box, Box parent) {
    if (box.shift != null && isShiftedAgain(box, box.shift)) {
      box.shift = null;
    }
    parent.children.add(box);
    parent.holdsShift |= box.holdsShift || (box.shift != null && box.hasWords());
    parent.holdsTable |= box.holdsTable || (box.display == Display.TABLE && box.hasWords());
    parent.holdsItem |= box.holdsItem || box.marker != null || box.display == Display.ITEM;
  }

  /// Word processors nest elements that say the same.
  private static boolean isShiftedAgain(Box box, Shift shift) {
    for (Shown child : box.children) {
      if (child instanceof Box inner
          && inner.firstRun == box.firstRun
          && inner.endRun == box.endRun) {
        return inner.shift == shift || (inner.holdsShift && isShiftedAgain(inner, shift));
      }
    }
    return false;
  }
}
