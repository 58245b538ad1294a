package org.quillhouse.trials.faults.check;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.quillhouse.trials.faults.history.Findings;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.history.HistoryEntry;
import org.quillhouse.trials.faults.history.RecordedEdit;

/// What each round cost in time: how long its edits waited to be saved, and its copies to match.
///
/// It counts the edits of laptops that were online and free to fail over, and were not killed
/// before the acknowledgement.
final class RoundLatencies {
  private static final String ATTACK = "attack";
  private static final String CALM = "none";
  private static final long ATTACK_SAVE_MICROS = 10_000_000;

  private static final class Round {
    final String fault;
    final List<RecordedEdit> edits = new ArrayList<>();
    long refusals;
    long delays;
    long reads;
    long readsAnswered;
    ConvergenceCheck.@Nullable Outcome convergence;

    Round(String fault) {
      this.fault = fault;
    }

    double delaysAnEdit() {
      return (double) delays / Math.max(1, edits.size());
    }

    long[] sortedLatencies() {
      return edits.stream()
          .filter(edit -> !edit.wentOffline && edit.savedMicros < edit.life.killedMicros)
          .mapToLong(edit -> edit.savedMicros - edit.sentMicros)
          .sorted()
          .toArray();
    }
  }

  private final NavigableMap<Long, Round> rounds = new TreeMap<>();
  private final Round setUp = new Round("setting up");

  void begin(HistoryEntry.Round round) {
    rounds.put(round.atMicros(), new Round(round.fault()));
  }

  String currentFault() {
    return at(RecordedEdit.NEVER).fault;
  }

  boolean isUnderAttack(long atMicros) {
    return at(atMicros).fault.equals(ATTACK);
  }

  /// An attack may slow honest users' saves, but a long wait is as bad as a refusal. Nor may they
  /// be told that the desk is busy, beyond what this machine has them told with no attack.
  void checkUnderAttack(Findings findings) {
    double calmDelays =
        rounds.values().stream()
            .filter(round -> round.fault.equals(CALM))
            .mapToDouble(Round::delaysAnEdit)
            .max()
            .orElse(0);
    for (Round round : rounds.values()) {
      if (round.fault.equals(ATTACK) && round.delaysAnEdit() > calmDelays) {
        findings.broken(
            Guarantee.OWN_SHARE,
            "honest laptops heard %.1f times in 1,000 edits that the desk is busy, and %.1f with no attack"
                .formatted(1e3 * round.delaysAnEdit(), 1e3 * calmDelays));
      }
      long[] waits = round.fault.equals(ATTACK) ? round.sortedLatencies() : new long[0];
      findings.checked(Guarantee.OWN_SHARE, waits.length);
      if (waits.length > 0 && waits[waits.length - 1] > ATTACK_SAVE_MICROS) {
        findings.broken(
            Guarantee.OWN_SHARE, "an honest edit waited " + millis(waits, 1) + " ms to be saved");
      }
    }
  }

  void add(RecordedEdit edit) {
    at(edit.sentMicros).edits.add(edit);
  }

  void refused(long atMicros) {
    at(atMicros).refusals++;
  }

  void delayed(long atMicros) {
    at(atMicros).delays++;
  }

  void read(long atMicros, boolean answered) {
    at(atMicros).reads++;
    at(atMicros).readsAnswered += answered ? 1 : 0;
  }

  void settled(ConvergenceCheck.Outcome outcome) {
    at(RecordedEdit.NEVER).convergence = outcome;
  }

  private Round at(long micros) {
    var round = rounds.floorEntry(micros);
    return round == null ? setUp : round.getValue();
  }

  @Override
  public String toString() {
    String layout = "%-18s %9s %8s %8s %9s %9s %7s %15s  %s%n";
    var table =
        new StringBuilder(
            layout.formatted(
                "Fault",
                "saved",
                "p50 ms",
                "p99 ms",
                "worst ms",
                "refusals",
                "delays",
                "reads answered",
                "copies matched, and the last"));
    for (Round round : rounds.values()) {
      long[] waits = round.sortedLatencies();
      table.append(
          layout.formatted(
              round.fault,
              "%,d".formatted(waits.length),
              millis(waits, 0.5),
              millis(waits, 0.99),
              millis(waits, 1),
              round.refusals,
              round.delays,
              round.readsAnswered + "/" + round.reads,
              round.convergence == null ? "-" : matched(round.convergence)));
    }
    return table.toString();
  }

  private static String matched(ConvergenceCheck.Outcome convergence) {
    if (convergence.matchedMicros() == RecordedEdit.NEVER) {
      return "never";
    }
    String time =
        "%.1f s %s".formatted(convergence.matchedMicros() / 1e6, convergence.lastHolder());
    return convergence.lateStories() == 0
        ? time
        : time
            + " (%,d of %,d stories late)"
                .formatted(convergence.lateStories(), convergence.stories());
  }

  private static String millis(long[] sortedMicros, double share) {
    return sortedMicros.length == 0
        ? "-"
        : "%,.0f".formatted(sortedMicros[(int) (share * (sortedMicros.length - 1))] / 1e3);
  }
}
