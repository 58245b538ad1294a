package org.quillhouse.node.ninjs;

import java.util.List;
import org.jsoup.nodes.Element;

/// One selector of a style sheet, as it applies to a page that nobody touches. One match can take
/// any time, so each step of it is counted. That is why jsoup's selectors are not used.
///
/// @param compounds from left to right
/// @param key a class, an id or a tag that all its elements have, such as `.note`, or else `*`
/// @param part its pseudo-element, such as `before`, or empty for the element itself
/// @param isKnown whether Chromium takes it for a selector
record CssSelector(
    List<Compound> compounds, String key, String part, int specificity, Applies isKnown) {
  /// What one element must be.
  interface Test {
    Applies to(Element element, PagePlaces page);
  }

  /// @param combinator how it follows the one before it: a space, `>`, `+` or `~`
  record Compound(char combinator, List<Test> tests) {}

  /// What was found among the siblings before an element.
  record Searched(Element from, Applies found) {}

  Applies to(Element element, PagePlaces page) {
    return upTo(compounds.size() - 1, element, page);
  }

  private Applies upTo(int last, Element element, PagePlaces page) {
    page.cost.step();
    Compound compound = compounds.get(last);
    Applies own = Applies.YES;
    for (int at = 0; at < compound.tests.size() && own != Applies.NO; at++) {
      own = own.and(compound.tests.get(at).to(element, page));
    }
    if (last == 0 || own == Applies.NO) {
      return own;
    }
    boolean isAbove = compound.combinator == ' ' || compound.combinator == '>';
    boolean isNext = compound.combinator == '>' || compound.combinator == '+';
    // Elements are asked about in their order, so the last answer spares most of the search.
    boolean remembers = compound.combinator == '~' && page.anchor == null;
    Searched known = remembers ? page.searched.get(compound) : null;
    Applies rest = Applies.NO;
    Element other = element;
    do {
      if (known != null && known.from == other) {
        rest = rest.or(known.found);
        break;
      }
      other = isAbove ? other.parent() : page.before(other);
      if (other == null || other == page.root) {
        break;
      }
      rest = rest.or(upTo(last - 1, other, page));
    } while (!isNext && rest != Applies.YES);
    if (remembers) {
      page.searched.put(compound, new Searched(element, rest));
    }
    return own.and(rest);
  }
}
