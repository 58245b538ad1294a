package org.quillhouse.trials.faults.check;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/// The looks at every copy after one healing, and whether the copies matched in time.
///
/// A story's last look shows the text on which it settled. A look that began five seconds or more
/// into the quiet and shows any other breaks the promise.
final class QuietSpell {
  private static final long LIMIT_MICROS = 5_000_000;
  private static final int HOLDERS_NAMED = 4;

  private final String fault;
  private final long startMicros;
  private final Map<String, List<Entry.Look>> looks = new LinkedHashMap<>();

  /// Between which two times after the start the last copy came to match.
  ///
  /// @param provenShare the share of the stories that were seen to match within the limit
  record Outcome(long lastDifferedMicros, long allMatchedMicros, double provenShare) {}

  QuietSpell(String fault, long startMicros) {
    this.fault = fault;
    this.startMicros = startMicros;
  }

  void add(Entry.Look look) {
    looks.computeIfAbsent(look.story(), _ -> new ArrayList<>()).add(look);
  }

  Outcome check(Findings findings) {
    long differedMicros = 0;
    long matchedMicros = 0;
    int proven = 0;
    for (List<Entry.Look> ofStory : looks.values()) {
      Entry.Look last = ofStory.getLast();
      findings.checked(Promise.SAME_TEXT, last.copies().size());
      findings.checked(Promise.FIVE_SECONDS, last.copies().size());
      String settled =
          last.copies().values().stream().filter(Sha256::isDigest).findAny().orElse("");
      Entry.Look wrong = null;
      Entry.Look right = null;
      for (Entry.Look look : ofStory) {
        if (!look.copies().values().stream().allMatch(settled::equals)) {
          wrong = look;
          right = null;
        } else if (right == null) {
          right = look;
        }
      }
      matchedMicros =
          Math.max(
              matchedMicros, right == null ? Edit.NEVER : right.answeredMicros() - startMicros);
      if (right != null && right.answeredMicros() - startMicros <= LIMIT_MICROS) {
        proven++;
      }
      if (wrong != null) {
        differedMicros = Math.max(differedMicros, wrong.sentMicros() - startMicros);
        if (right == null) {
          findings.broken(Promise.SAME_TEXT, describe(wrong));
        } else if (wrong.sentMicros() - startMicros >= LIMIT_MICROS) {
          findings.broken(Promise.FIVE_SECONDS, describe(wrong));
        }
      }
    }
    return new Outcome(differedMicros, matchedMicros, (double) proven / looks.size());
  }

  private String describe(Entry.Look look) {
    Map<String, List<String>> holders = new TreeMap<>();
    look.copies()
        .forEach((holder, copy) ->
            holders
                .computeIfAbsent(
                    Sha256.isDigest(copy) ? copy.substring(0, 8) : copy, _ -> new ArrayList<>())
                .add(holder));
    var groups = new ArrayList<String>();
    holders.forEach((copy, names) ->
        groups.add(
            "%s on %d %s"
                .formatted(
                    copy, names.size(), names.stream().sorted().limit(HOLDERS_NAMED).toList())));
    return "%s: %s into the quiet after %s (at %s), %s"
        .formatted(
            look.story(),
            Edit.time(look.sentMicros() - startMicros),
            fault,
            Edit.time(look.sentMicros()),
            String.join("; ", groups));
  }
}
