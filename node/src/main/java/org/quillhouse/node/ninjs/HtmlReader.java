package org.quillhouse.node.ninjs;

import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jsoup.nodes.Document;
import org.jsoup.nodes.Element;
import org.jsoup.nodes.LeafNode;
import org.jsoup.parser.Parser;
import org.jsoup.parser.StreamParser;
import org.jsoup.parser.Tag;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.text.edit.Unicode;
import org.quillhouse.text.format.FormattedText;

/// Turns HTML or XHTML into text and formatting. Only words and the eight styles are kept, so no
/// script or address in it can become active. Nothing is fetched.
record HtmlReader(ReadingCost cost, Consumer<String> drop) {
  /// Twice what [ShownPage] takes, so that the parser changes nothing that is then read.
  private static final int MAX_XML_DEPTH = 2_000;

  private static final Pattern CELL = Pattern.compile("(?i)<t[dh][\\s>]");
  private static final Pattern TABLE = Pattern.compile("(?i)<table[\\s>]");

  record Source(String markup, boolean isXml) {}

  FormattedText read(Source html) {
    FormattedText text = new HtmlWalk(new ShownPage(parse(html), cost, drop), cost, drop).read();
    if (!Unicode.isWellFormed(text.text())) {
      throw HttpProblem.badRequest("The HTML names half of a character.");
    }
    return text;
  }

  /// For a headline, which has no formatting.
  String wordsOf(Source html) {
    FormattedText text = read(html);
    if (!text.spans().isEmpty()) {
      drop.accept("the headline's formatting");
    }
    return text.text().replace('\n', ' ');
  }

  private Document parse(Source html) {
    Parser parser =
        html.isXml
            ? Parser.xmlParser().setMaxDepth(MAX_XML_DEPTH).setTrackErrors(1).setTrackPosition(true)
            : Parser.htmlParser();
    Document page;
    try (StreamParser stream = new StreamParser(parser).parse(cost.readerOf(html.markup), "")) {
      stream.iterator().forEachRemaining(_ -> cost.step());
      page = stream.document();
    }
    if (!parser.getErrors().isEmpty()) {
      throw notWellFormed(parser.getErrors().getFirst().toString());
    }
    if (!html.isXml
        && CELL.matcher(html.markup).find()
        && !TABLE.matcher(html.markup).find()
        && page.nodeStream(LeafNode.class).noneMatch(it -> CELL.matcher(it.nodeValue()).find())) {
      throw HttpProblem.badRequest(
          "The HTML has cells but no <table>, so a browser runs their words together.");
    }
    page.forEach(html.isXml ? HtmlReader::takeAsHtml : HtmlReader::checkIsClosed);
    return page;
  }

  /// A browser knows an element by its namespace, whatever its prefix is.
  private static void takeAsHtml(Element element) {
    Tag tag = element.tag();
    if (!tag.prefix().isEmpty()
        && (tag.namespace().equals(Parser.NamespaceHtml)
            || tag.namespace().equals(Parser.NamespaceMathml)
            || tag.namespace().equals(Parser.NamespaceSvg))) {
      element.tagName(tag.localName(), tag.namespace());
    }
    // The library forgives that, and puts all that follows inside the element.
    if (element.childNodeSize() > 0
        && !(element instanceof Document)
        && (!element.endSourceRange().isTracked() || element.endSourceRange().isImplicit())) {
      throw notWellFormed("<" + element.normalName() + "> is not closed");
    }
  }

  /// HTML passes over the slash of `<iframe/>`, so the rest of the story would be inside it.
  private static void checkIsClosed(Element element) {
    String name = element.normalName();
    if (element.tag().is(Tag.SeenSelfClose)
        && element.childNodeSize() > 0
        && element.tag().namespace().equals(Parser.NamespaceHtml)
        && (HtmlTags.UNSHOWN.contains(name)
            || HtmlTags.REPLACED.contains(name)
            || name.matches("s|strike|del|sup|sub"))
        && !name.equals("colgroup")) {
      throw HttpProblem.badRequest(
          "In text/html, <%s/> does not close itself, and takes in all that follows it. If this is XHTML, give it the contentType application/xhtml+xml."
              .formatted(name));
    }
  }

  private static HttpProblem notWellFormed(String cause) {
    return HttpProblem.badRequest(
        "The XHTML is not well-formed: "
            + cause.substring(0, Math.min(200, cause.length()))
            + ". If this is HTML, give it the contentType text/html.");
  }
}
