package org.quillhouse.trials.bench.harness;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// What one run measured.
public final class Measurements {
  /// One number, and the target that it is held to, if any.
  public record Figure(
      String name, String unit, double value, boolean moreIsBetter, @Nullable Double target) {
    public boolean isMissed() {
      return target != null && (moreIsBetter ? value < target : value > target);
    }
  }

  private final List<Figure> all = new ArrayList<>();
  private final Map<String, Object> details = new LinkedHashMap<>();

  public void add(String name, String unit, double value) {
    atMost(name, unit, value, null);
  }

  public void atMost(String name, String unit, double value, @Nullable Double target) {
    all.add(new Figure(name, unit, value, false, target));
  }

  public void atLeast(String name, String unit, double value, @Nullable Double target) {
    all.add(new Figure(name, unit, value, true, target));
  }

  /// Gives a target to a figure that has been added.
  public void holdTo(String name, double target) {
    all.replaceAll(it ->
        it.name().equals(name)
            ? new Figure(name, it.unit(), it.value(), it.moreIsBetter(), target)
            : it);
  }

  /// Something for the JSON alone, such as a timeline.
  public void attach(String name, Object detail) {
    details.put(name, detail);
  }

  public List<Figure> all() {
    return all;
  }

  Map<String, Object> details() {
    return details;
  }
}
