package org.quillhouse.node.ninjs;

import static org.quillhouse.node.ninjs.SelectorParser.testOf;

import java.util.Iterator;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jsoup.nodes.Comment;
import org.jsoup.nodes.Document;
import org.jsoup.nodes.Element;
import org.quillhouse.node.ninjs.CssSelector.Test;
import org.quillhouse.node.ninjs.PagePlaces.Place;

/// What CSS's pseudo-classes ask of an element, on a page that nobody touches.
final class PseudoClasses {
  private static final Set<String> NEVER =
      HtmlTags.names(
          "hover active focus focus-within focus-visible visited target host host-context fullscreen modal popover-open autofill user-valid user-invalid playing");
  private static final Set<String> OF_CONTROLS =
      HtmlTags.names(
          "enabled required optional valid invalid in-range out-of-range placeholder-shown indeterminate default read-write");
  private static final Set<String> CONTROLS =
      HtmlTags.names("input select option textarea button fieldset form progress");
  private static final Pattern NTH =
      Pattern.compile("(?:([-+]?)(\\d{0,9})n)?(?:\\+?(-?\\d{1,9}))?");

  /// Those that Chromium knows, besides the ones above.
  private static final Set<String> OTHER_CLASSES =
      HtmlTags.names(
          "root scope link any-link checked disabled open empty lang dir defined read-only first-child last-child only-child first-of-type last-of-type only-of-type nth-child nth-last-child nth-of-type nth-last-of-type -webkit-autofill -webkit-any-link -webkit-full-screen");

  private static final Set<String> ELEMENTS =
      HtmlTags.names(
          "marker selection placeholder backdrop file-selector-button cue slotted part details-content highlight target-text spelling-error grammar-error");

  private PseudoClasses() {}

  /// Whether Chromium knows this pseudo-class, or with two colons this pseudo-element.
  static Applies isKnown(String colons, String name) {
    boolean isListed =
        colons.length() == 2
            ? ELEMENTS.contains(name) || name.startsWith("-webkit-")
            : (NEVER.contains(name) && !name.equals("playing"))
                || OF_CONTROLS.contains(name)
                || OTHER_CLASSES.contains(name);
    boolean isAnothers = name.startsWith("-") && !name.startsWith("-webkit-");
    return isListed ? Applies.YES : isAnothers ? Applies.NO : Applies.UNKNOWN;
  }

  static Test named(String name, String argument) {
    return switch (name) {
      case "root", "scope" -> testOf(it -> it.parent() instanceof Document);
      case "link", "any-link" -> testOf(it -> it.nameIs("a") && it.hasAttr("href"));
      case "checked" -> testOf(it -> it.hasAttr("checked") || it.hasAttr("selected"));
      case "disabled", "open" -> testOf(it -> it.hasAttr(name));
      case "empty" -> testOf(it -> it.childNodes().stream().allMatch(Comment.class::isInstance));
      case "lang" -> inLanguage(argument.replaceAll("[\"']", "").toLowerCase(Locale.ROOT));
      case "first-child" -> nth("1", Place::first);
      case "last-child" -> nth("1", Place::last);
      case "only-child" -> nth("1", it -> it.first() * Math.min(2, it.last()));
      case "first-of-type" -> nth("1", Place::firstOfType);
      case "last-of-type" -> nth("1", Place::lastOfType);
      case "only-of-type" -> nth("1", it -> it.firstOfType() * Math.min(2, it.lastOfType()));
      case "nth-child" -> nth(argument, Place::first);
      case "nth-last-child" -> nth(argument, Place::last);
      case "nth-of-type" -> nth(argument, Place::firstOfType);
      case "nth-last-of-type" -> nth(argument, Place::lastOfType);
      default -> {
        boolean isNever = NEVER.contains(name) || name.startsWith("-");
        yield (it, _) ->
            isNever || (OF_CONTROLS.contains(name) && !CONTROLS.contains(it.normalName()))
                ? Applies.NO
                : Applies.UNKNOWN;
      }
    };
  }

  /// @param relative holds of an element that stands so to the page's anchor
  /// @param looksBeside whether that may be outside the anchor
  static Test has(Test relative, boolean looksBeside) {
    return (element, page) -> {
      Element outer = page.anchor;
      Iterator<Element> others =
          (looksBeside ? Objects.requireNonNull(element.parent()) : element)
              .stream().skip(1).iterator();
      Applies found = Applies.NO;
      while (found != Applies.YES && others.hasNext()) {
        page.cost.step();
        page.anchor = element;
        found = found.or(relative.to(others.next(), page));
      }
      page.anchor = outer;
      return found;
    };
  }

  private static Test inLanguage(String wanted) {
    return (element, _) -> {
      Element marked = element;
      while (marked != null && !marked.hasAttr("lang")) {
        marked = marked.parent();
      }
      String language = marked == null ? "" : marked.attr("lang");
      return wanted.matches("[a-z-]+")
          ? Applies.of(
              (language + "-").regionMatches(true, 0, wanted + "-", 0, wanted.length() + 1))
          : Applies.UNKNOWN;
    };
  }

  private static Test nth(String formula, ToIntFunction<Place> counted) {
    String plain = formula.toLowerCase(Locale.ROOT).replaceAll("\\s", "");
    Matcher parts = NTH.matcher(plain.replace("even", "2n").replace("odd", "2n+1"));
    if (!parts.matches()) {
      return (_, _) -> Applies.UNKNOWN;
    }
    String factor = parts.group(2);
    int step =
        factor == null ? 0 : Integer.parseInt(parts.group(1) + (factor.isEmpty() ? "1" : factor));
    int first = parts.group(3) == null ? 0 : Integer.parseInt(parts.group(3));
    return (element, page) -> {
      int beyond = counted.applyAsInt(page.of(element)) - first;
      return Applies.of(step == 0 ? beyond == 0 : beyond % step == 0 && beyond / step >= 0);
    };
  }
}
