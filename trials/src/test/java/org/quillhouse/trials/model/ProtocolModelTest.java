package org.quillhouse.trials.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;
import static org.quillhouse.trials.model.ProtocolModel.EXPOSED;
import static org.quillhouse.trials.model.ProtocolModel.LOST;
import static org.quillhouse.trials.model.ProtocolModel.OLD_READ;
import static org.quillhouse.trials.model.ProtocolModel.ONE_COPY;
import static org.quillhouse.trials.model.ProtocolModel.TWICE_SAVED;
import static org.quillhouse.trials.model.Scenario.Feature.ARCHIVING;
import static org.quillhouse.trials.model.Scenario.Feature.AT_ONCE;
import static org.quillhouse.trials.model.Scenario.Feature.BLANK_WITNESS_CLEARS;
import static org.quillhouse.trials.model.Scenario.Feature.CHANGE_WHILE_UNVERIFIED;
import static org.quillhouse.trials.model.Scenario.Feature.CLONE;
import static org.quillhouse.trials.model.Scenario.Feature.COPY_FROM_ONE;
import static org.quillhouse.trials.model.Scenario.Feature.COUNTED_WRITES;
import static org.quillhouse.trials.model.Scenario.Feature.COUNT_NEWCOMER;
import static org.quillhouse.trials.model.Scenario.Feature.COVER;
import static org.quillhouse.trials.model.Scenario.Feature.COVER_ONE_WAY;
import static org.quillhouse.trials.model.Scenario.Feature.DEAD_HOME;
import static org.quillhouse.trials.model.Scenario.Feature.DELETE_EARLY;
import static org.quillhouse.trials.model.Scenario.Feature.EARLY_QUARANTINE;
import static org.quillhouse.trials.model.Scenario.Feature.EARLY_REBASE;
import static org.quillhouse.trials.model.Scenario.Feature.EQUAL_DIGESTS;
import static org.quillhouse.trials.model.Scenario.Feature.FORGER;
import static org.quillhouse.trials.model.Scenario.Feature.FORGET_PLEDGES;
import static org.quillhouse.trials.model.Scenario.Feature.FORGET_THE_REPLACED;
import static org.quillhouse.trials.model.Scenario.Feature.GUEST;
import static org.quillhouse.trials.model.Scenario.Feature.MAY_STALL;
import static org.quillhouse.trials.model.Scenario.Feature.MIX_PLACEMENTS;
import static org.quillhouse.trials.model.Scenario.Feature.MOVE;
import static org.quillhouse.trials.model.Scenario.Feature.MOVE_BACK;
import static org.quillhouse.trials.model.Scenario.Feature.NEW_WITNESSES;
import static org.quillhouse.trials.model.Scenario.Feature.NEXT_LOSS;
import static org.quillhouse.trials.model.Scenario.Feature.NOTED_IN_MEMORY;
import static org.quillhouse.trials.model.Scenario.Feature.NOTE_WHILE_UNVERIFIED;
import static org.quillhouse.trials.model.Scenario.Feature.NO_NEWS_OF_RESTART;
import static org.quillhouse.trials.model.Scenario.Feature.NO_PLEDGES;
import static org.quillhouse.trials.model.Scenario.Feature.NO_REGISTERING;
import static org.quillhouse.trials.model.Scenario.Feature.NO_SEAL;
import static org.quillhouse.trials.model.Scenario.Feature.ONE_FELLOW_WITNESSES;
import static org.quillhouse.trials.model.Scenario.Feature.ONE_PAIR_WITNESSES;
import static org.quillhouse.trials.model.Scenario.Feature.ONE_VOTE;
import static org.quillhouse.trials.model.Scenario.Feature.ONE_WITNESS_CLEARS;
import static org.quillhouse.trials.model.Scenario.Feature.PLEDGE_ON_TENTATIVE_VOTES;
import static org.quillhouse.trials.model.Scenario.Feature.PUT_BACK;
import static org.quillhouse.trials.model.Scenario.Feature.READ;
import static org.quillhouse.trials.model.Scenario.Feature.REBASE;
import static org.quillhouse.trials.model.Scenario.Feature.REBASE_ON_TWO;
import static org.quillhouse.trials.model.Scenario.Feature.REBOOT;
import static org.quillhouse.trials.model.Scenario.Feature.RECORDS;
import static org.quillhouse.trials.model.Scenario.Feature.REFILL_FROM_PREDECESSOR;
import static org.quillhouse.trials.model.Scenario.Feature.REFUSE_PLEDGES;
import static org.quillhouse.trials.model.Scenario.Feature.RESTORES_SNAPSHOTS;
import static org.quillhouse.trials.model.Scenario.Feature.ROLLBACK;
import static org.quillhouse.trials.model.Scenario.Feature.SCRIPT;
import static org.quillhouse.trials.model.Scenario.Feature.SNAPSHOT_A;
import static org.quillhouse.trials.model.Scenario.Feature.STALE_DIGESTS;
import static org.quillhouse.trials.model.Scenario.Feature.TRUST_COPY;
import static org.quillhouse.trials.model.Scenario.Feature.TRUST_DIGESTS;
import static org.quillhouse.trials.model.Scenario.Feature.TRUST_OWN_VOTES;
import static org.quillhouse.trials.model.Scenario.Feature.TWICE;
import static org.quillhouse.trials.model.Scenario.Feature.TWO_EQUAL_DIGESTS;
import static org.quillhouse.trials.model.Scenario.Feature.TWO_RECORDS;
import static org.quillhouse.trials.model.Scenario.Feature.UNUSED_MOVE;
import static org.quillhouse.trials.model.Scenario.Feature.UNWITNESSED_CHANGE;
import static org.quillhouse.trials.model.Scenario.Feature.UNWITNESSED_MOVES;
import static org.quillhouse.trials.model.Scenario.Feature.UNWITNESSED_PLEDGES;
import static org.quillhouse.trials.model.Scenario.Feature.WIPE;
import static org.quillhouse.trials.model.Scenario.Feature.WITNESSES;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/// The scenarios that take seconds. `./quillhouse model` runs the large ones.
class ProtocolModelTest {
  static Stream<Scenario> sound() {
    return Stream.of(
        Scenario.of(READ, GUEST),
        Scenario.of(READ, WIPE, ROLLBACK, TWICE),
        Scenario.of(READ, MOVE, WIPE, ROLLBACK),
        Scenario.of(READ, WIPE, PUT_BACK),
        Scenario.of(READ, REBOOT, WIPE, ROLLBACK, TRUST_COPY),
        Scenario.of(FORGER, WIPE, EQUAL_DIGESTS),
        Scenario.of(MOVE, WIPE, EQUAL_DIGESTS, NEXT_LOSS),
        Scenario.of(READ, WITNESSES, REBOOT, DEAD_HOME),
        Scenario.of(READ, WITNESSES, REBOOT, WIPE, ROLLBACK),
        Scenario.of(READ, WITNESSES, SNAPSHOT_A, MOVE, MAY_STALL),
        Scenario.of(ARCHIVING, WITNESSES, SNAPSHOT_A, MAY_STALL),
        Scenario.of(FORGER, SCRIPT, WIPE),
        Scenario.of(COVER, WIPE, SNAPSHOT_A, AT_ONCE, MAY_STALL));
  }

  static Stream<Arguments> broken() {
    return Stream.of(
        arguments(Scenario.of(FORGER, WIPE, NO_PLEDGES), LOST),
        arguments(Scenario.of(READ, MOVE, WIPE, NO_NEWS_OF_RESTART), OLD_READ),
        arguments(Scenario.of(GUEST, WIPE, NO_PLEDGES, NO_NEWS_OF_RESTART), ONE_COPY),
        arguments(Scenario.of(READ, FORGER, ROLLBACK, NO_SEAL), LOST),
        arguments(Scenario.of(READ, ONE_VOTE), ONE_COPY),
        arguments(Scenario.of(FORGER, WIPE, TWICE, FORGET_PLEDGES), LOST),
        arguments(Scenario.of(FORGER, WIPE, TWICE, EQUAL_DIGESTS, TWO_EQUAL_DIGESTS), LOST),
        arguments(Scenario.of(MOVE, RECORDS, SNAPSHOT_A, UNUSED_MOVE, TWO_RECORDS), ONE_COPY),
        arguments(Scenario.of(WIPE, EQUAL_DIGESTS, NEXT_LOSS, TWO_EQUAL_DIGESTS), EXPOSED),
        arguments(Scenario.of(MOVE, WIPE, EQUAL_DIGESTS, NEXT_LOSS, STALE_DIGESTS), EXPOSED),
        arguments(Scenario.of(FORGER, MOVE, COUNT_NEWCOMER), LOST),
        arguments(Scenario.of(FORGER, MOVE, MOVE_BACK, TRUST_OWN_VOTES), LOST),
        arguments(Scenario.of(READ, FORGER, MOVE, TRUST_DIGESTS), OLD_READ),
        arguments(Scenario.of(FORGER, CLONE, MOVE, EARLY_QUARANTINE), LOST),
        arguments(Scenario.of(FORGER, MOVE, REBASE, EARLY_REBASE), TWICE_SAVED),
        arguments(Scenario.of(FORGER, REBASE, REBASE_ON_TWO), TWICE_SAVED),
        arguments(Scenario.of(FORGER, WIPE, REBASE, REBASE_ON_TWO, REFUSE_PLEDGES), TWICE_SAVED),
        arguments(Scenario.of(READ, WIPE, COPY_FROM_ONE), ONE_COPY),
        arguments(Scenario.of(READ, MOVE, ROLLBACK, REFILL_FROM_PREDECESSOR), ONE_COPY),
        arguments(Scenario.of(MOVE, RECORDS, WIPE, NO_REGISTERING), ONE_COPY),
        arguments(Scenario.of(READ, MOVE, MIX_PLACEMENTS), OLD_READ),
        arguments(Scenario.of(READ, MOVE, WIPE, DELETE_EARLY), LOST),
        arguments(Scenario.of(WITNESSES, SNAPSHOT_A, UNWITNESSED_PLEDGES), ONE_COPY),
        arguments(Scenario.of(WITNESSES, SNAPSHOT_A, ONE_FELLOW_WITNESSES), ONE_COPY),
        arguments(Scenario.of(WITNESSES, SNAPSHOT_A, ONE_WITNESS_CLEARS), ONE_COPY),
        arguments(Scenario.of(WITNESSES, SNAPSHOT_A, COUNTED_WRITES), ONE_COPY),
        arguments(Scenario.of(WITNESSES, SNAPSHOT_A, NEW_WITNESSES, ONE_PAIR_WITNESSES), ONE_COPY),
        arguments(Scenario.of(WITNESSES, SNAPSHOT_A, NEW_WITNESSES, NOTED_IN_MEMORY), ONE_COPY),
        arguments(
            Scenario.of(WITNESSES, SNAPSHOT_A, NEW_WITNESSES, BLANK_WITNESS_CLEARS), ONE_COPY),
        arguments(Scenario.of(WITNESSES, SNAPSHOT_A, NEW_WITNESSES, UNWITNESSED_CHANGE), ONE_COPY),
        arguments(
            Scenario.of(WITNESSES, SNAPSHOT_A, NEW_WITNESSES, CHANGE_WHILE_UNVERIFIED), ONE_COPY),
        arguments(Scenario.of(READ, WITNESSES, SNAPSHOT_A, MOVE, UNWITNESSED_MOVES), OLD_READ),
        arguments(Scenario.of(READ, WITNESSES, SNAPSHOT_A, MOVE, FORGET_THE_REPLACED), OLD_READ),
        arguments(Scenario.of(COVER, WIPE, SNAPSHOT_A, AT_ONCE, COVER_ONE_WAY), LOST),
        arguments(Scenario.of(ARCHIVING, WITNESSES, SNAPSHOT_A, NOTE_WHILE_UNVERIFIED), ONE_COPY),
        arguments(Scenario.of(FORGER, SCRIPT, WIPE, PLEDGE_ON_TENTATIVE_VOTES), ModelChecker.STUCK),
        arguments(Scenario.of(REBOOT, DEAD_HOME), ModelChecker.STUCK),
        // Without witnesses, only an operator can tell a reboot from a snapshot while another disk
        // is lost (R16).
        arguments(Scenario.of(READ, REBOOT, WIPE), ModelChecker.STUCK),
        // The setting keeps a snapshot from doing harm, and its price is an operator's time.
        arguments(Scenario.of(READ, ROLLBACK, NO_SEAL, RESTORES_SNAPSHOTS), ModelChecker.STUCK));
  }

  @ParameterizedTest
  @MethodSource("sound")
  void everyStateKeepsThePromisesAndCanHeal(Scenario scenario) {
    ModelChecker.Verdict verdict = ModelChecker.check(scenario);

    assertThat(verdict.violation()).as("%s", verdict).isNull();
    assertThat(verdict.states()).isGreaterThan(100_000);
  }

  @ParameterizedTest
  @MethodSource("broken")
  void withARuleBrokenItFindsWhatGoesWrong(Scenario scenario, String violation) {
    ModelChecker.Verdict verdict = ModelChecker.check(scenario);

    assertThat(verdict.violation()).as("%s", verdict).isEqualTo(violation);
    assertThat(verdict.trace()).isNotEmpty();
  }
}
