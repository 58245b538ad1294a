package org.quillhouse.node.ninjs;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.quillhouse.node.http.HttpProblem;

/// What a page's animations leave an element with, once its reader has waited for them. One that
/// never ends shows its words if any of its frames does.
final class Animations {
  /// Nobody waits longer, so a slower animation stays at its start.
  private static final double LONGEST_SECONDS = 60;

  private static final int MAX_AT_ONCE = 16;
  private static final Pattern TIME = Pattern.compile("-?[\\d.]++m?s");
  private static final Pattern EASING =
      Pattern.compile("ease(-in)?(-out)?|linear|step-(start|end)|auto|[a-z-]++\\(.*");
  private static final List<String> PARTS =
      List.of(
          "name", "duration", "delay", "iteration-count", "direction", "fill-mode", "play-state");

  /// By their names, and then by how far through each frame is, from 0 to 1.
  private final Map<String, Map<Double, Map<String, String>>> frames = new HashMap<>();

  private final Map<String, String> spellings = new HashMap<>();

  /// Names that several animations have, but for their case.
  private final Set<String> ambiguous = new HashSet<>();

  private final ReadingCost cost;

  Animations(ReadingCost cost) {
    this.cost = cost;
  }

  /// Takes the shorthand `animation` apart.
  static void takeApart(String value, Map<String, String> into) {
    if (value.contains("var(")) {
      // It is taken apart once its variables are known.
      into.put("animation-name", "");
      into.put("animation", value);
      return;
    }
    Map<String, List<String>> lists = new LinkedHashMap<>();
    for (String animation : CssSyntax.split(value, ",")) {
      Map<String, String> parts = new HashMap<>();
      for (String word : CssSyntax.split(animation, " ")) {
        String part = partOf(word);
        parts.putIfAbsent(
            part.equals("duration") && parts.containsKey(part) ? "delay" : part, word);
      }
      PARTS.forEach(it ->
          lists.computeIfAbsent(it, _ -> new ArrayList<>()).add(parts.getOrDefault(it, "none")));
    }
    lists.forEach((part, list) -> into.put("animation-" + part, String.join(",", list)));
  }

  private static String partOf(String word) {
    return switch (word) {
      case "forwards", "backwards", "both", "none" -> "fill-mode";
      case "paused", "running" -> "play-state";
      case "normal", "reverse", "alternate", "alternate-reverse" -> "direction";
      default -> {
        if (TIME.matcher(word).matches()) {
          yield "duration";
        }
        boolean isCount = word.equals("infinite") || !Double.isNaN(CssValues.pixels(word, 0));
        yield isCount ? "iteration-count" : EASING.matcher(word).matches() ? "" : "name";
      }
    };
  }

  /// @param body that of the rule `@keyframes name`
  void read(String written, String body) {
    String name = written.toLowerCase(Locale.ROOT);
    if (!spellings.computeIfAbsent(name, _ -> written).equals(written)) {
      ambiguous.add(name);
    }
    var all = new TreeMap<Double, Map<String, String>>();
    CssSyntax.forEachItem(
        body,
        (times, css) -> {
          var declared = new Declarations();
          CssSyntax.forEachItem(
              css == null ? "" : css,
              (declaration, _) -> {
                cost.step();
                declared.add(declaration);
              });
          for (String time : CssSyntax.split(times.toLowerCase(Locale.ROOT), ",")) {
            cost.step();
            double at = time.equals("from") ? 0 : time.equals("to") ? 1 : CssValues.pixels(time, 1);
            all.computeIfAbsent(at, _ -> new HashMap<>()).putAll(declared.normal);
          }
        });
    frames.put(name, all);
  }

  /// The values with those of the element's animations in their place.
  Map<String, String> atRest(Map<String, String> values, ElementStyle outer) {
    if (!values.containsKey("animation-name") || frames.isEmpty()) {
      return values;
    }
    ElementStyle style = outer.inner(values);
    var rested = new HashMap<>(values);
    PARTS.forEach(it -> rested.put("animation-" + it, style.get("animation-" + it)));
    if (style.get("animation-name").isEmpty()) {
      takeApart(style.get("animation"), rested);
    }
    var given = Map.copyOf(rested);
    int count = given.getOrDefault("animation-name", "").split(",", -1).length;
    for (int index = 0; index < Math.min(MAX_AT_ONCE, count); index++) {
      String name = part(given, "name", index).replace("\"", "").replace("'", "");
      if (ambiguous.contains(name)) {
        throw HttpProblem.badRequest(
            "Two of the HTML's animations have names that differ only in case. Rename one.");
      }
      var own = frames.get(name);
      if (own != null) {
        rested.putAll(frameAtRest(own, given, index));
      }
    }
    return rested;
  }

  private Map<String, String> frameAtRest(
      Map<Double, Map<String, String>> own, Map<String, String> values, int index) {
    String fill = part(values, "fill-mode", index);
    String direction = part(values, "direction", index);
    String count = part(values, "iteration-count", index);
    double delay = seconds(part(values, "delay", index));
    double start = direction.endsWith("reverse") ? 1 : 0;
    boolean isPaused = part(values, "play-state", index).equals("paused");
    boolean followsScrolling = !part(values, "timeline", index).matches("auto|");
    if (!isPaused && (followsScrolling || count.equals("infinite"))) {
      List<Map<String, String>> all = new ArrayList<>();
      List.of(0.0, 1.0).forEach(it -> all.add(own.getOrDefault(it, Map.of())));
      all.addAll(own.values());
      var frame =
          new HashMap<>(
              all.stream().filter(it -> shows(values, it)).findFirst().orElse(all.getFirst()));
      // What moves for ever comes into sight.
      frame.replace("transform", "none");
      return frame;
    }
    if (isPaused || delay + seconds(part(values, "duration", index)) > LONGEST_SECONDS) {
      boolean hasBegun = delay <= 0 || fill.equals("backwards") || fill.equals("both");
      return hasBegun ? own.getOrDefault(start, Map.of()) : Map.of();
    }
    boolean turnsBack = direction.startsWith("alternate") && CssValues.pixels(count, 0) % 2 == 0;
    return fill.equals("forwards") || fill.equals("both")
        ? own.getOrDefault(turnsBack ? start : 1 - start, Map.of())
        : Map.of();
  }

  private boolean shows(Map<String, String> values, Map<String, String> frame) {
    cost.step();
    var both = new HashMap<>(values);
    both.putAll(frame);
    var style = new ElementStyle(both, null);
    return !style.conceals(true) && !style.get("visibility").equals("hidden");
  }

  /// A short list is repeated.
  private static String part(Map<String, String> values, String part, int index) {
    String[] all = values.getOrDefault("animation-" + part, "").split(",", -1);
    return all[index % all.length].strip();
  }

  private static double seconds(String time) {
    double figure = CssValues.pixels(time.replaceFirst("m?s$", ""), 0);
    return Double.isNaN(figure) ? 0 : time.endsWith("ms") ? figure / 1000 : figure;
  }
}
