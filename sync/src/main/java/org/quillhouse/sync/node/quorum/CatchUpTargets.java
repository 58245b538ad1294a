package org.quillhouse.sync.node.quorum;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.protocol.ReplicationReply.Report;

/// One node's recent reports on a story, each kept until this node has caught up with it. If only
/// the newest were kept, this node might never catch up while people type.
///
/// A report sets a condition for each author, and [#check] runs after every message. So it
/// remembers one condition that failed, and checks them all again only once that one holds.
/// Otherwise a node that fell behind many typists would get slower, and never catch up.
public final class CatchUpTargets {
  private static final int MAX_OPEN = 4;

  private final class Open {
    final Report report;
    private @Nullable BooleanSupplier unmet;

    Open(Report report) {
      this.report = report;
    }

    boolean isMet() {
      if (unmet == null || unmet.getAsBoolean()) {
        unmet = conditions.apply(report).filter(d -> !d.getAsBoolean()).findFirst().orElse(null);
      }
      return unmet == null;
    }
  }

  private final Function<Report, Stream<BooleanSupplier>> conditions;
  private final List<Open> open = new ArrayList<>(0);
  private @Nullable Report met;

  /// @param conditions what must all hold at one moment, for this node to have caught up with a
  ///   report
  public CatchUpTargets(Function<Report, Stream<BooleanSupplier>> conditions) {
    this.conditions = conditions;
  }

  /// A condition for each of `items`.
  public static <T> Stream<BooleanSupplier> each(Collection<T> items, Predicate<T> holds) {
    return each(items.stream(), holds);
  }

  public static <T> Stream<BooleanSupplier> each(Stream<T> items, Predicate<T> holds) {
    return items.map(item -> () -> holds.test(item));
  }

  public void hear(Report report) {
    if (open.size() == MAX_OPEN) {
      open.removeLast();
    }
    open.add(new Open(report));
  }

  /// Looks again, and says whether another report has been met.
  public boolean check() {
    for (int i = open.size() - 1; i >= 0; i--) {
      if (open.get(i).isMet()) {
        met = open.get(i).report;
        open.subList(0, i + 1).clear();
        return true;
      }
    }
    return false;
  }

  /// The newest report that this node has caught up with.
  public @Nullable Report met() {
    return met;
  }

  /// Whether this node has caught up with a report made after `probe` was drawn.
  public boolean answers(long probe) {
    return met != null && met.probe() >= probe;
  }

  public void clear() {
    open.clear();
    met = null;
  }
}
