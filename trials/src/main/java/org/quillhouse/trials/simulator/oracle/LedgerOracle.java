package org.quillhouse.trials.simulator.oracle;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quillhouse.trials.simulator.world.Violation;

/// Judges one ledger by its entries alone. Each value says which request made it, and how many
/// entries that had seen. So no two may claim one place, and no request may have two places.
public final class LedgerOracle {
  private final Map<Integer, String> byPlace = new HashMap<>();
  private final Map<String, String> byRequest = new HashMap<>();
  private int confirmed;

  public static String valueFor(String request, int entriesBefore) {
    return request + "@" + entriesBefore;
  }

  public static boolean has(List<String> entries, String request) {
    return entries.stream().anyMatch(it -> requestOf(it).equals(request));
  }

  /// How many entries every read that begins now must show.
  public int confirmed() {
    return confirmed;
  }

  /// @param due what was [#confirmed] when the read began
  public void onRead(List<String> entries, int due) {
    for (String entry : entries) {
      String rival = byPlace.computeIfAbsent(placeOf(entry), _ -> entry);
      String twin = byRequest.computeIfAbsent(requestOf(entry), _ -> entry);
      Violation.unless(
          rival.equals(entry) && twin.equals(entry),
          () -> "a ledger has chosen " + entry + " as well as " + rival + " and " + twin);
    }
    Violation.unless(
        due == 0 || (entries.size() >= due && placeOf(entries.get(due - 1)) == due - 1),
        () -> "a ledger shows " + entries + " after " + due + " entries were confirmed");
  }

  /// The request has been told that the ledger has these entries.
  public void onConfirmed(List<String> entries, String request) {
    onRead(entries, entries.size());
    Violation.unless(has(entries, request), () -> request + " is confirmed without an entry");
    confirmed = Math.max(confirmed, entries.size());
  }

  private static String requestOf(String entry) {
    return entry.substring(0, entry.indexOf('@'));
  }

  private static int placeOf(String entry) {
    return Integer.parseInt(entry.substring(entry.indexOf('@') + 1));
  }
}
