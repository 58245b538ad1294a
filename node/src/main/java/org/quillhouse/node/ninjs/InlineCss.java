package org.quillhouse.node.ninjs;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jsoup.nodes.Element;

/// What an element's own `style` says of the few things that change the meaning of its words.
final class InlineCss {
  private final Map<String, String> declared = new HashMap<>();
  private final boolean isMarkedHidden;

  InlineCss(Element element) {
    isMarkedHidden = element.hasAttr("hidden");
    if (element.nameIs("font")) {
      declared.put("font-family", element.attr("face").toLowerCase(Locale.ROOT));
    }
    for (String declaration : element.attr("style").toLowerCase(Locale.ROOT).split(";", 200)) {
      String[] parts = declaration.split(":", 2);
      if (parts.length == 2) {
        declared.put(parts[0].strip(), parts[1].replace("!important", "").strip());
      }
    }
  }

  boolean hides() {
    return isMarkedHidden || of("display").equals("none") || of("visibility").equals("hidden");
  }

  boolean makesBlock() {
    return of("display").matches("block|flex|grid|list-item|table.*");
  }

  boolean strikesOut() {
    return (of("text-decoration") + of("text-decoration-line")).contains("line-through");
  }

  boolean isAligned(String how) {
    return of("vertical-align").equals(how) || of("font-variant-position").equals(how);
  }

  /// Its first choice, in lower case. Empty if it has its parent's.
  Optional<String> font() {
    return Optional.of(of("font-family").split(",", 2)[0].replaceAll("[\"']", "").strip())
        .filter(it -> !it.isEmpty());
  }

  boolean isItalic() {
    return of("font-style").equals("italic");
  }

  /// Empty if it is as bold as its parent.
  Optional<Boolean> isBold(boolean byItsName) {
    String weight = of("font-weight");
    return weight.isEmpty()
        ? Optional.of(true).filter(_ -> byItsName)
        : Optional.of(weight.matches("bold(er)?|[6-9]00"));
  }

  private String of(String property) {
    return declared.getOrDefault(property, "");
  }
}
