package org.quillhouse.trials.faults.check;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.quillhouse.trials.faults.history.Findings;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.history.HistoryEntry.Call;

/// Checks that from a successful `put` or PUT until the next attempt, its story is exactly its
/// input. Nobody else writes such a story, and its calls are on record in the order in which they
/// were made.
final class PutCheck {
  private static final Set<Integer> FAILED_OR_KILLED = Set.of(1, 128 + 9);

  private final Findings findings;
  private final Map<String, String> expectedTexts = new HashMap<>();

  PutCheck(Findings findings) {
    this.findings = findings;
  }

  void put(Call call) {
    expectedTexts.remove(call.subject());
    if (call.status() == 0) {
      expectedTexts.put(call.subject(), call.request().path("text").asString());
    } else if (!FAILED_OR_KILLED.contains(call.status())) {
      findings.broken(Guarantee.EXACT_PUTS, "put ended with status " + call.status());
    }
  }

  /// Its tag is that of the last text that was put, so even a 412 is wrong.
  void httpPut(Call call) {
    expectedTexts.remove(call.subject());
    if (call.status() == 200) {
      expectedTexts.put(call.subject(), call.request().path("text").asString());
    } else if (!call.wasUnavailable()) {
      findings.broken(Guarantee.EXACT_PUTS, "a PUT was refused: " + call);
    }
  }

  void read(Call call) {
    String text = expectedTexts.get(call.subject());
    if (text != null && !call.wasUnavailable()) {
      findings.checked(Guarantee.EXACT_PUTS, 1);
      if (call.status() != 200 || !call.body().equals(text)) {
        findings.broken(Guarantee.EXACT_PUTS, "\"" + text + "\" was put, but " + call);
      }
    }
  }

  Set<String> stories() {
    return expectedTexts.keySet();
  }
}
