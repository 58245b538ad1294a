package org.quillhouse.trials.model;

import static org.quillhouse.trials.model.Scenario.Feature.CLONE;
import static org.quillhouse.trials.model.Scenario.Feature.EQUAL_DIGESTS;
import static org.quillhouse.trials.model.Scenario.Feature.FORGER;
import static org.quillhouse.trials.model.Scenario.Feature.GUEST;
import static org.quillhouse.trials.model.Scenario.Feature.MAY_STALL;
import static org.quillhouse.trials.model.Scenario.Feature.MOVE;
import static org.quillhouse.trials.model.Scenario.Feature.MOVE_BACK;
import static org.quillhouse.trials.model.Scenario.Feature.NEXT_LOSS;
import static org.quillhouse.trials.model.Scenario.Feature.PUT_BACK;
import static org.quillhouse.trials.model.Scenario.Feature.READ;
import static org.quillhouse.trials.model.Scenario.Feature.REBASE;
import static org.quillhouse.trials.model.Scenario.Feature.REBOOT_B;
import static org.quillhouse.trials.model.Scenario.Feature.RECORDS;
import static org.quillhouse.trials.model.Scenario.Feature.ROLLBACK;
import static org.quillhouse.trials.model.Scenario.Feature.SNAPSHOT_A;
import static org.quillhouse.trials.model.Scenario.Feature.TWICE;
import static org.quillhouse.trials.model.Scenario.Feature.UNUSED_MOVE;
import static org.quillhouse.trials.model.Scenario.Feature.WIPE;

import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/// `quillhouse model`: explores the large scenarios, or one that is given.
@Command(
    name = "model",
    description = "Explores every state of a small model of the replication rules.")
public final class ModelCommand implements Callable<Integer> {
  private static final List<Scenario> LARGE =
      List.of(
          Scenario.of(READ, WIPE, ROLLBACK, TWICE),
          Scenario.of(READ, MOVE, WIPE, ROLLBACK, TWICE),
          Scenario.of(READ, GUEST, WIPE, ROLLBACK),
          Scenario.of(READ, MOVE, WIPE, PUT_BACK),
          Scenario.of(FORGER, CLONE, WIPE, ROLLBACK, TWICE, EQUAL_DIGESTS),
          Scenario.of(MOVE, RECORDS, SNAPSHOT_A, REBOOT_B, UNUSED_MOVE, NEXT_LOSS, MAY_STALL),
          Scenario.of(FORGER, MOVE, WIPE, ROLLBACK),
          Scenario.of(FORGER, MOVE, MOVE_BACK, REBASE),
          Scenario.of(FORGER, GUEST, WIPE, ROLLBACK));

  @Parameters(
      paramLabel = "FEATURE",
      description = "Explores one scenario instead, with any of: ${COMPLETION-CANDIDATES}.")
  List<Scenario.Feature> features = List.of();

  @Override
  public Integer call() {
    boolean allHold = true;
    for (Scenario scenario : features.isEmpty() ? LARGE : List.of(Scenario.of(features))) {
      ModelChecker.Verdict verdict = ModelChecker.check(scenario);
      System.out.println(verdict);
      allHold &= verdict.violation() == null;
    }
    return allHold ? 0 : 1;
  }
}
