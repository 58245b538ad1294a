package org.quillhouse.node.put;

import java.util.List;

/// Reads the numbered ledgers of one [Part] of one story.
interface TurnLedgers {
  /// Every turn that anybody had seen in that ledger before this call, earliest first. It blocks.
  ///
  /// @throws org.quillhouse.node.http.HttpProblem 503 if that cannot be known
  List<Turn> turnsIn(int ledger) throws InterruptedException;
}
