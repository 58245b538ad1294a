package org.quillhouse.node.ledger;

import java.util.Comparator;
import java.util.List;
import org.quillhouse.node.config.TextHash;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.sync.ledger.Ledger;

/// The entries of a [CachedLedger]. A rebuild uses lost entries' places again, and a disk that
/// returns brings those back among later ones. So an entry starts with the number of the last
/// rebuild, if there has been one, and is ordered by that first. No value starts with a digit.
public final class SettingEntries {
  private SettingEntries() {}

  /// The entry that puts `value` after all others. A restored cluster has had no rebuild, though
  /// its entries may name some.
  public static String next(Ledger ledger, long rebuild, String value) {
    long number =
        ledger.entries().stream().mapToLong(it -> rebuildOf(it.value())).reduce(rebuild, Math::max);
    return number == Rebuilds.NONE ? value : number + " " + value;
  }

  /// Earliest first.
  public static List<String> valuesIn(Ledger ledger) {
    return ledger.entries().stream()
        .map(Ledger.Entry::value)
        .sorted(Comparator.comparingLong(SettingEntries::rebuildOf))
        .map(it -> rebuildOf(it) == Rebuilds.NONE ? it : it.substring(it.indexOf(' ') + 1))
        .toList();
  }

  /// The `ETag` of a setting that has had these values. After a loss, another can have the same
  /// place.
  public static String tagOf(List<String> values) {
    String last = values.isEmpty() ? "" : values.getLast();
    return "\"%d-%s\"".formatted(values.size(), TextHash.sha256(last).substring(0, 16));
  }

  private static long rebuildOf(String entry) {
    return Character.isDigit(entry.charAt(0))
        ? Long.parseLong(entry, 0, entry.indexOf(' '), 10)
        : Rebuilds.NONE;
  }
}
