package org.quillhouse.trials.faults.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quillhouse.trials.faults.history.Findings;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.history.HistoryEntry;
import org.quillhouse.trials.faults.history.HistoryEntry.Call;
import org.quillhouse.trials.faults.history.RecordedEdit;

/// Checks that a token works until somebody asks to revoke it, and never once that is confirmed.
///
/// If nodes of several racks had not confirmed, two homes among them could be cut off together.
/// Only then may one of those nodes still answer, until it has once turned the token down.
final class RevocationCheck {
  private final Findings findings;
  private final List<Call> tries = new ArrayList<>();
  private final Map<String, Long> askedMicros = new HashMap<>();

  /// By user, the requests that got no answer. Each may take effect later, and void one new token.
  private final Map<String, Integer> inDoubt = new HashMap<>();

  private final Map<String, HistoryEntry.Revoked> revoked = new HashMap<>();

  RevocationCheck(Findings findings) {
    this.findings = findings;
  }

  void asked(Call call) {
    askedMicros.putIfAbsent(call.subject(), call.sentMicros());
    if (call.status() == 0) {
      inDoubt.merge(call.subject(), 1, Integer::sum);
    }
    if (call.status() != 200 && !call.wasUnavailable()) {
      findings.broken(Guarantee.SHUT_OUT, "a revocation was turned down: " + call);
    }
  }

  void take(HistoryEntry.Revoked confirmed) {
    revoked.put(confirmed.user(), confirmed);
  }

  void tried(Call call) {
    if (call.request().has("issuedLater")) {
      if (call.status() == 401 && inDoubt.merge(call.subject(), -1, Integer::sum) < 0) {
        findings.broken(Guarantee.SHUT_OUT, "a token issued afterwards was turned down: " + call);
      }
    } else if (!call.wasUnavailable()) {
      tries.add(call);
    }
  }

  void run() {
    Map<List<String>, Long> heardMicros = new HashMap<>();
    for (Call call : tries) {
      if (call.status() == 401) {
        heardMicros.merge(List.of(call.subject(), call.node()), call.answeredMicros(), Math::min);
        if (call.answeredMicros() < askedMicros.getOrDefault(call.subject(), RecordedEdit.NEVER)) {
          findings.broken(Guarantee.SHUT_OUT, "a good token was turned down: " + call);
        }
      }
    }
    for (Call call : tries) {
      HistoryEntry.Revoked confirmed = revoked.get(call.subject());
      if (confirmed != null && confirmed.atMicros() < call.sentMicros()) {
        findings.checked(Guarantee.SHUT_OUT, 1);
        boolean excused =
            Set.copyOf(confirmed.unconfirmed().values()).size() > 1
                && confirmed.unconfirmed().containsKey(call.node())
                && call.sentMicros()
                    < heardMicros.getOrDefault(
                        List.of(call.subject(), call.node()), RecordedEdit.NEVER);
        if (call.status() != 401 && !excused) {
          findings.broken(Guarantee.SHUT_OUT, "after " + confirmed + ", " + call);
        }
      }
    }
  }
}
