package org.quillhouse.node.ninjs;

import org.jsoup.nodes.Element;

/// Knows the comments that Word, Excel and Google Docs write into their HTML. A browser shows them
/// under the text, but they are reviewers' words, and may name a source.
final class MarginNotes {
  private MarginNotes() {}

  /// Whether it is a comment, or the mark of one.
  static boolean isOne(Element element, ElementStyle style) {
    if (element.nameIs("a")) {
      return isLinkTo(element, "#_msocom_") || isLinkTo(element, "#cmnt");
    }
    return style.get("mso-element").startsWith("comment")
        || element.hasClass("msocomtxt")
        || (element.hasClass("MsoCommentText") && element.selectFirst("a.msocomoff") != null)
        || (element.nameIs("div") && isOfGoogleDocs(element));
  }

  /// Its first paragraph begins with a link back to the mark.
  private static boolean isOfGoogleDocs(Element block) {
    Element paragraph = block.firstElementChild();
    Element link = paragraph == null ? null : paragraph.firstElementChild();
    return link != null && isLinkTo(link, "#cmnt_ref");
  }

  private static boolean isLinkTo(Element link, String start) {
    String address = link.attr("href");
    return address.startsWith(start) && address.substring(start.length()).matches("(_ref)?\\d+");
  }
}
