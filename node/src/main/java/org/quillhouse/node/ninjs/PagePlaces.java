package org.quillhouse.node.ninjs;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Objects;
import org.jsoup.nodes.Document;
import org.jsoup.nodes.Element;
import org.jspecify.annotations.Nullable;

/// Where each element of a page stands among its siblings, for the selectors that ask.
final class PagePlaces {
  /// Each counts from 1.
  record Place(@Nullable Element before, int first, int last, int firstOfType, int lastOfType) {}

  final Element root;
  final ReadingCost cost;

  /// A page with no doctype has classes and ids in any case, and Word relies on that.
  final boolean ignoresCase;

  /// The latest for each compound that follows a `~`.
  final IdentityHashMap<CssSelector.Compound, CssSelector.Searched> searched =
      new IdentityHashMap<>();

  private final IdentityHashMap<Element, Place> places = new IdentityHashMap<>();

  /// The element whose `:has()` is being tried.
  @Nullable Element anchor;

  PagePlaces(Element root, ReadingCost cost) {
    this.root = root;
    this.cost = cost;
    ignoresCase = root instanceof Document page && page.quirksMode() == Document.QuirksMode.quirks;
  }

  @Nullable Element before(Element element) {
    return of(element).before;
  }

  Place of(Element element) {
    if (!places.containsKey(element)) {
      addChildrenOf(Objects.requireNonNull(element.parent()));
    }
    return Objects.requireNonNull(places.get(element));
  }

  private void addChildrenOf(Element parent) {
    var totals = new HashMap<String, Integer>();
    int total = 0;
    for (Element it = parent.firstElementChild(); it != null; it = it.nextElementSibling()) {
      cost.step();
      totals.merge(it.normalName(), 1, Integer::sum);
      total++;
    }
    var counts = new HashMap<String, Integer>();
    Element before = null;
    int count = 0;
    for (Element it = parent.firstElementChild(); it != null; it = it.nextElementSibling()) {
      cost.step();
      int ofType = counts.merge(it.normalName(), 1, Integer::sum);
      int allOfType = totals.getOrDefault(it.normalName(), 0);
      count++;
      places.put(it, new Place(before, count, total - count + 1, ofType, allOfType - ofType + 1));
      before = it;
    }
  }
}
