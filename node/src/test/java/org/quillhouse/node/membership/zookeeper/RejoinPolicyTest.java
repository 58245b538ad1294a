package org.quillhouse.node.membership.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.node.membership.zookeeper.ZxidReport.LOST;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.membership.zookeeper.ZxidReport.Part;

/// ZooKeeper runs in a, b and c. Node d has no member.
final class RejoinPolicyTest {
  private static final List<String> HOSTS = List.of("a", "b", "c");

  @Test
  void anEmptyMemberWaitsForTheOneThatMayKnowMore() {
    assertThat(admitted(Map.of("a", waiting(LOST), "b", waiting(7)))).isEmpty();
    assertThat(admitted(Map.of("a", waiting(LOST), "b", serving(9), "c", serving(9))))
        .containsExactly("a");
  }

  @Test
  void aHostIsNotSilentBeforeItIsAskedOrWhileItStartsItsMember() {
    var unasked = new RejoinPolicy(HOSTS, Map.of());
    var starting = new ZxidReport(0, Part.NONE, LOST, false);

    assertThat(unasked.hasSilentHost()).isFalse();
    assertThat(
            unasked.then(Map.of("a", waiting(7), "b", waiting(7), "c", starting)).hasSilentHost())
        .isFalse();
    assertThat(unasked.then(Map.of("a", waiting(7), "b", waiting(7))).hasSilentHost()).isTrue();
  }

  @Test
  void anEmptyMemberWaitsForOneThatLagsWhateverThatSaysItIsDoing() {
    // It may have lost its leader and not know yet, or have been let in while "a" was down.
    for (Part part : Part.values()) {
      var lagging = new ZxidReport(0, part, 8, false);
      assertThat(admitted(Map.of("a", waiting(LOST), "b", lagging, "c", serving(9))))
          .as("while the other is " + part)
          .doesNotContain("a");
    }
  }

  @Test
  void anEmptyMemberGetsInThoughTheOthersAreNeverSeenAtTheSameZxid() {
    var first =
        new RejoinPolicy(HOSTS, Map.of("a", waiting(LOST), "b", serving(8), "c", serving(9)));
    assertThat(first.admits("a")).isFalse();

    var second = first.then(Map.of("a", waiting(LOST), "b", serving(8), "c", serving(12)));
    assertThat(second.admits("a")).as("b may lack what only a and c had").isFalse();

    var third = second.then(Map.of("a", waiting(LOST), "b", serving(9), "c", serving(15)));
    assertThat(third.admits("a")).isTrue();
  }

  @Test
  void butNotByARoundThatMissedAMemberNorBesideOneThatHasRestarted() {
    var withoutC = new RejoinPolicy(HOSTS, Map.of("a", waiting(LOST), "b", serving(8)));
    var whole = withoutC.then(Map.of("a", waiting(LOST), "b", serving(8), "c", serving(9)));
    assertThat(whole.admits("a")).isFalse();

    var restarted = new ZxidReport(0, Part.VOTING, 10, false);
    assertThat(whole.then(Map.of("a", waiting(LOST), "b", restarted, "c", serving(15))).admits("a"))
        .isFalse();
  }

  @Test
  void twoSoundMembersGoOnWithoutTheThirdAndOneAloneDoesNot() {
    assertThat(admitted(Map.of("a", waiting(5), "b", waiting(7), "d", told(7))))
        .containsExactly("a", "b");
    assertThat(admitted(Map.of("a", waiting(7), "c", told(7), "d", told(7)))).isEmpty();
  }

  @Test
  void aRolledBackDiskIsDetectedByAnyNodeThatSawAHigherZxid() {
    assertThat(admitted(Map.of("a", waiting(5), "b", waiting(7), "d", told(8)))).isEmpty();
  }

  @Test
  void anEmptyMemberDoesWithoutADeadHostIfTheOtherHasAllThatAnyNodeWasShown() {
    assertThat(admitted(Map.of("a", waiting(LOST), "b", waiting(7), "d", told(7))))
        .containsExactly("a", "b");

    assertThat(admitted(Map.of("a", waiting(LOST), "b", waiting(7), "d", told(8))))
        .as("b lags")
        .isEmpty();
    assertThat(admitted(Map.of("a", waiting(LOST), "b", waiting(7), "d", told(0))))
        .as("d remembers nothing")
        .isEmpty();
    assertThat(admitted(Map.of("a", waiting(LOST), "b", waiting(7), "c", told(7), "d", told(7))))
        .as("c is about to start its member")
        .isEmpty();
    assertThat(admitted(Map.of("a", waiting(LOST), "b", waiting(LOST), "d", told(7)))).isEmpty();
  }

  @Test
  void aCopiedMemberIsTrustedNoMoreThanAnEmptyOne() {
    var copy = new ZxidReport(0, Part.WAITING, 7, true);

    assertThat(admitted(Map.of("a", copy, "b", waiting(7)))).isEmpty();
    assertThat(admitted(Map.of("a", copy, "b", copy, "d", told(7)))).isEmpty();
    assertThat(admitted(Map.of("a", copy, "b", waiting(7), "d", told(8)))).isEmpty();
    assertThat(admitted(Map.of("a", copy, "b", waiting(7), "d", told(7))))
        .containsExactly("a", "b");
    assertThat(admitted(Map.of("a", copy, "b", serving(9), "c", serving(9)))).containsExactly("a");
    assertThat(admitted(Map.of("a", copy, "b", copy, "c", copy))).isEqualTo(HOSTS);
  }

  @Test
  void twoMembersThatAreBehindAreNeverBothLetIn() {
    assertThat(admitted(Map.of("a", waiting(LOST), "b", waiting(3), "c", waiting(7))))
        .containsExactly("b", "c");
    assertThat(admitted(Map.of("a", waiting(LOST), "b", waiting(LOST), "c", waiting(7))))
        .containsExactly("a", "c");
    var lagging = new ZxidReport(0, Part.VOTING, 3, false);
    assertThat(admitted(Map.of("a", waiting(LOST), "b", lagging, "c", waiting(7))))
        .containsExactly("c");
  }

  @Test
  void threeWipedMembersBeginAgainOnceAllAreThere() {
    assertThat(admitted(Map.of("a", waiting(LOST), "b", waiting(LOST)))).isEmpty();
    assertThat(
            admitted(
                Map.of("a", waiting(LOST), "b", waiting(LOST), "c", waiting(LOST), "d", told(9))))
        .isEqualTo(HOSTS);
  }

  private static List<String> admitted(Map<String, ZxidReport> answers) {
    return answers.entrySet().stream()
        .filter(answer -> answer.getValue().part() == Part.WAITING)
        .map(Map.Entry::getKey)
        .filter(new RejoinPolicy(HOSTS, answers)::admits)
        .sorted()
        .toList();
  }

  private static ZxidReport waiting(long heldZxid) {
    return new ZxidReport(0, Part.WAITING, heldZxid, false);
  }

  private static ZxidReport serving(long heldZxid) {
    return new ZxidReport(heldZxid, Part.SERVING, heldZxid, false);
  }

  private static ZxidReport told(long zxid) {
    return new ZxidReport(zxid, Part.NONE, LOST, false);
  }
}
