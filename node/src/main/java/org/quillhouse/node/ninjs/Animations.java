package org.quillhouse.node.ninjs;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/// What a page's animations leave an element with, once its reader has waited for them. One that
/// never ends shows its words if any of its frames does.
final class Animations {
  /// Nobody waits longer, so a slower animation stays at its start.
  private static final double LONGEST_SECONDS = 60;

  private static final int MAX_AT_ONCE = 16;
  private static final Pattern TIME = Pattern.compile("-?[\\d.]++m?s");
  private static final Pattern EASING = Pattern.compile("ease.*|linear|step-.*|[a-z-]++\\(.*");
  private static final List<String> PARTS =
      List.of(
          "name", "duration", "delay", "iteration-count", "direction", "fill-mode", "play-state");

  /// By their names, and then by how far through each frame is, from 0 to 1.
  private final Map<String, Map<Double, Map<String, String>>> frames = new HashMap<>();

  private final ReadingCost cost;

  Animations(ReadingCost cost) {
    this.cost = cost;
  }

  /// Takes the shorthand `animation` apart.
  static void takeApart(String value, Map<String, String> into) {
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
  void read(String name, String body) {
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
  Map<String, String> atRest(Map<String, String> values) {
    String names = values.get("animation-name");
    if (names == null || frames.isEmpty()) {
      return values;
    }
    var rested = new HashMap<>(values);
    for (int index = 0; index < Math.min(MAX_AT_ONCE, names.split(",", -1).length); index++) {
      var own = frames.get(part(values, "name", index));
      if (own != null) {
        rested.putAll(frameAtRest(own, values, index));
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
    if (part(values, "play-state", index).equals("paused")
        || delay + seconds(part(values, "duration", index)) > LONGEST_SECONDS) {
      boolean hasBegun = delay <= 0 || fill.equals("backwards") || fill.equals("both");
      return hasBegun ? own.getOrDefault(start, Map.of()) : Map.of();
    }
    if (count.equals("infinite")) {
      List<Map<String, String>> all = new ArrayList<>();
      List.of(0.0, 1.0).forEach(it -> all.add(own.getOrDefault(it, Map.of())));
      all.addAll(own.values());
      return all.stream().filter(it -> shows(values, it)).findFirst().orElse(all.getFirst());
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
