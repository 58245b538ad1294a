package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.NodeFields;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.env.LossStamp;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.PutPrecondition;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.edit.Side;
import org.quillhouse.text.history.History;
import org.quillhouse.trials.KnownBug;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;
import org.quillhouse.trials.simulator.actors.OneArchiving;
import org.quillhouse.trials.simulator.oracle.DurableState;
import org.quillhouse.trials.simulator.world.SimNetwork;

/// A node offers a script's write as a laptop would, so here a laptop offers the same steps.
class LateWriteTest {
  private static final Author WRITE = new Author("ana", 7);

  private final UncheckedCluster cluster = new UncheckedCluster(3, 512 << 20);
  private final Laptop ben = cluster.laptop("ben", cluster.servers.getLast(), true);

  private final List<Laptop> scripts = new ArrayList<>();

  enum Meanwhile {
    NOTHING,
    THE_OTHER_HOMES_RESTART,
    ANOTHER_HOME_RESTARTS_AND_THE_THIRD_STOPS,
    ANOTHER_HOME_LOSES_ITS_DISK
  }

  @ParameterizedTest
  @EnumSource
  void anUnansweredPutDoesNotLandBesideAKeyThatWasSavedSince(Meanwhile meanwhile) {
    OpenStory desk = openBeforeAPut();
    Server first = cluster.servers.getFirst();
    Laptop script = scriptAt(first);
    OpenStory read = script.open("roll");
    cluster.pass(500);

    cluster.loneNodesTakeEdits = true;
    Runnable mend = cluster.cutOff(first);
    read.take(planIn(read));
    cluster.pass(500);
    script.machine.offline();
    desk.insert(0, "Unconfirmed. ");
    cluster.millisUntil(() -> desk.unsaved() == 0);
    Server second = cluster.servers.get(1);
    Server third = cluster.servers.getLast();
    switch (meanwhile) {
      case NOTHING -> {}
      case THE_OTHER_HOMES_RESTART -> List.of(second, third).forEach(cluster::restart);
      case ANOTHER_HOME_RESTARTS_AND_THE_THIRD_STOPS -> {
        cluster.restart(second);
        third.process().pause();
      }
      case ANOTHER_HOME_LOSES_ITS_DISK -> cluster.wipe(second);
    }
    mend.run();
    cluster.pass(10_000);
    if (meanwhile == Meanwhile.ANOTHER_HOME_RESTARTS_AND_THE_THIRD_STOPS) {
      cluster.restart(third);
      cluster.pass(10_000);
    }

    assertThat(savedText()).isEqualTo("Unconfirmed. Dead: 1");
    assertNoAlarm();
  }

  enum Outage {
    OF_ITS_HOME_UNTIL_THE_STORY_IS_CLOSED,
    OF_ALL_HOMES,
    OF_ALL_MACHINES
  }

  @ParameterizedTest
  @EnumSource
  void aPutDoesNotLandBesideAKeyThatItsOwnHomeHadToo(Outage outage) {
    OpenStory desk = openBeforeAPut();
    leaveALargeWriteWithTheFirstHome();
    desk.insert(0, "Unconfirmed. ");
    cluster.millisUntil(() -> desk.unsaved() == 0);
    ben.machine.offline();

    boolean isOfOne = outage == Outage.OF_ITS_HOME_UNTIL_THE_STORY_IS_CLOSED;
    List<Server> down = List.copyOf(cluster.servers.subList(0, isOfOne ? 1 : 3));
    down.forEach(LateWriteTest::kill);
    cluster.pass(isOfOne ? 24_000 : 1_000);
    if (outage == Outage.OF_ALL_MACHINES) {
      down.forEach(it -> it.disk.markedAsRebooted());
    }
    down.forEach(cluster::restart);
    cluster.pass(15_000);

    assertThat(savedText()).isEqualTo("Unconfirmed. Dead: 1");
    assertNoAlarm();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "true,true"})
  void aPatchDoesNotLandAMinuteLaterThoughEveryHomeHasRestarted(
      boolean areAllBackAtOnce, boolean isAfterAReboot) {
    openBeforeAPatch();
    leaveALargeWriteWithTheFirstHome();
    ben.machine.offline();
    kill(cluster.servers.getFirst());
    cluster.pass(24_000);
    List<Server> others = List.copyOf(cluster.servers.subList(1, 3));
    others.forEach(areAllBackAtOnce ? LateWriteTest::kill : cluster::restart);
    cluster.pass(40_000);

    if (isAfterAReboot) {
      cluster.servers.forEach(it -> it.disk.markedAsRebooted());
    }
    List.copyOf(cluster.servers.subList(0, areAllBackAtOnce ? 3 : 1)).forEach(cluster::restart);
    cluster.pass(15_000);

    assertThat(savedText()).isEqualTo("Dead: 1");
    assertNoAlarm();
  }

  /// The third home's report shows nothing until its slow disk has the empty home's start (R15).
  @Test
  void anEmptyHomeTakesNoOverdueWriteOnAReportThatItCannotYetBelieve() {
    openBeforeAPatch();
    leaveALargeWriteWithTheFirstHome();
    ben.machine.offline();
    Server first = cluster.servers.getFirst();
    Server third = cluster.servers.getLast();
    kill(cluster.servers.get(1));
    cluster.pass(40_000);
    var cuts =
        List.of(
            new SimNetwork.Cut(List.of(first.host), List.of(third.host)),
            new SimNetwork.Cut(List.of(third.host), List.of(first.host)));
    cuts.forEach(cluster.network::cut);
    cluster.pass(10_000);
    first.host.largestPacketToNodes = Integer.MAX_VALUE;

    third.stallWritesFor(3_000);
    Server empty = cluster.wipe(cluster.servers.get(1));
    cluster.millisUntil(empty.node::isReady);
    empty.node.read("roll", _ -> {});
    cluster.pass(2_500);
    assertThat(stepsOfTheWriteOn(empty)).isOne();
    cluster.pass(10_000);
    cuts.forEach(cluster.network::mend);
    cluster.pass(10_000);

    assertThat(savedText()).isEqualTo("Dead: 1");
  }

  @Test
  void theHomesCancelThousandsOfAbandonedWritesWithNoRequest() {
    Laptop script = scriptAt(cluster.servers.getFirst());
    OpenStory story = script.open("roll");
    List<Author> writes = IntStream.range(0, 2_000).mapToObj(it -> new Author("ana", it)).toList();
    writes.forEach(it -> story.take(List.of(openingOf(it, ""))));
    cluster.millisUntil(() -> story.unsaved() == 0);
    script.machine.offline();

    cluster.pass(34_000);

    assertThat(cluster.servers).allMatch(it -> it.node.meter(Meter.UNDECIDED_WRITES) == 0);
    History saved = Replica.load(cluster.savedBatches("roll")).history();
    assertThat(writes).allMatch(it -> saved.count(it) == 2);
    assertNoAlarm();
  }

  @ParameterizedTest
  @ValueSource(strings = {"put", "embargo-note"})
  void aLaptopMayNotSetTheNodesOwnFields(String name) {
    OpenStory desk = ben.open("roll");
    assertThatIllegalArgumentException().isThrownBy(() -> desk.setField(name, ""));

    desk.take(List.of(new Edit.Field(new Author("ben", 7), 0, null, name, "")));
    cluster.pass(1_000);

    assertThat(ben.refusals).contains(NodeFields.RULE);
    assertThat(cluster.savedBatches("roll")).isEmpty();
  }

  @Test
  void afterARestoreALaptopMayReturnItsUsersWriteButNotOpenOne() {
    OpenStory desk = openBeforeAPatch();
    OpenStory script = scriptBeside(false);
    script.take(planIn(script));
    Laptop own = cluster.laptop("ana", cluster.servers.getFirst(), true);
    OpenStory copy = own.open("roll");
    cluster.millisUntil(() -> copy.replica().text().equals("Dead: 13"));
    List<byte[]> backup =
        List.of(
            Batch.encode(desk.replica().history().editsOf(desk.replica().idAt(0).author(), 0, 7)));
    scripts.forEach(it -> it.machine.offline());
    ben.machine.offline();

    cluster.restore("roll", backup, /* hasEarlierKeys= */ false);
    cluster.pass(60_000);
    assertThat(savedText()).isEqualTo("Dead: 13");

    LossStamp present = cluster.servers.getFirst().node.reads().lastLossOf("roll");
    String precondition = new PutPrecondition(Set.of(), 0, present).spelled();
    copy.take(List.of(openingOf(new Author("ana", 8), precondition)));
    cluster.pass(1_000);
    assertThat(own.refusals).contains(NodeFields.RULE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyThatIsSavedWhileAPutIsPlannedCancelsItWithNoAlarm(boolean isAHomeDown) {
    OpenStory desk = openBeforeAPut();
    OpenStory script = scriptBeside(isAHomeDown);
    List<Edit> plan = planIn(script);
    desk.insert(0, "Unconfirmed. ");
    cluster.millisUntil(() -> desk.unsaved() == 0);

    script.take(plan);
    cluster.pass(10_000);

    // A laptop, unlike a node, makes a refused write again under another author.
    assertThat(desk.replica().history().editsOf(WRITE, 1, 3))
        .containsExactly(PutField.cancellationOf(new Id(WRITE, 0)));
    assertNoAlarm();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyInTheHeadlineDoesNotCancelAPutOfTheBody(boolean isAHomeDown) {
    OpenStory desk = openBeforeAPut();
    OpenStory script = scriptBeside(isAHomeDown);
    List<Edit> plan = planIn(script);
    desk.setField("headline", "Toll rises");
    cluster.millisUntil(() -> desk.unsaved() == 0);

    script.take(plan);
    cluster.pass(10_000);

    assertThat(desk.replica().history().count(WRITE)).isEqualTo(plan.getLast().end());
    assertNoAlarm();
  }

  @Test
  void aPutThatARestoreLostComesBackBesideLaterKeys() {
    openBeforeAPut();
    List<byte[]> backup = cluster.savedBatches("roll");
    Laptop witness = scriptAt(cluster.servers.getFirst());
    OpenStory script = witness.open("roll");
    cluster.pass(500);
    List<Edit> plan = planIn(script);
    script.take(plan);
    cluster.millisUntil(() -> script.unsaved() == 0);
    witness.machine.offline();
    ben.machine.offline();

    cluster.restore("roll", backup, true);
    OpenStory desk = cluster.laptop("cy", cluster.servers.getLast(), true).open("roll");
    cluster.millisUntil(desk::isLive);
    desk.insert(0, "Unconfirmed. ");
    cluster.millisUntil(() -> desk.unsaved() == 0);
    witness.machine.online();
    cluster.pass(10_000);

    assertThat(desk.replica().history().editsOf(WRITE, 1, 3)).isEqualTo(plan);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noHomeCancelsAWriteWhoseSecondStepALossHasTaken(boolean isRebuild) {
    openBeforeAPut();
    List<byte[]> opened = cluster.savedBatches("roll");
    OpenStory script = scriptBeside(false);
    script.take(planIn(script));
    cluster.millisUntil(() -> script.unsaved() == 0);
    cluster.pass(500);
    scripts.forEach(it -> it.machine.offline());
    ben.machine.offline();

    if (isRebuild) {
      cluster.rebuild(Map.of("roll", opened));
    } else {
      cluster.restore("roll", opened, true);
    }
    cluster.pass(40_000);
    assertThat(savedText()).isEqualTo("Dead: 1");
    cluster.pass(40_000);
    ben.machine.online();
    cluster.pass(10_000);

    assertThat(savedText()).isEqualTo("Dead: 13");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPatchMergesWithLiveTypingAndRaisesNoAlarm(boolean isAHomeDown) {
    OpenStory desk = openBeforeAPatch();
    OpenStory script = scriptBeside(isAHomeDown);

    script.take(planIn(script));
    desk.insert(0, "Unconfirmed. ");
    cluster.pass(10_000);

    assertThat(desk.replica().text()).isEqualTo("Unconfirmed. Dead: 13");
    assertNoAlarm();
  }

  @Test
  void aWriteThatCrossesItsCancellationIsDecidedByTwoHomes() {
    crossAWriteWithItsCancellation(/* restartsItsHome= */ false);
  }

  @Test
  @KnownBug("the write's steps while a home is down")
  void aWriteThatCrossesItsCancellationIsDecidedThoughItsHomeHasRestarted() {
    crossAWriteWithItsCancellation(/* restartsItsHome= */ true);
  }

  private void crossAWriteWithItsCancellation(boolean restartsItsHome) {
    OpenStory desk = openBeforeAPatch();
    OpenStory slow = scriptAt(cluster.servers.getFirst()).open("roll");
    OpenStory next = scriptAt(cluster.servers.getLast()).open("roll");
    cluster.servers.get(1).process().pause();
    cluster.loneNodesTakeEdits = true;
    Runnable mend = cluster.cutOff(cluster.servers.getFirst());

    slow.take(planIn(slow));
    next.take(List.of(PutField.cancellationOf(new Id(WRITE, 0))));
    cluster.pass(500);
    if (restartsItsHome) {
      cluster.restart(cluster.servers.getFirst());
    }
    mend.run();
    cluster.pass(60_000);
    int meanwhile = desk.replica().history().count(WRITE);
    assertNoAlarm();

    assertThat(meanwhile).as("the write's steps while a home is down").isGreaterThan(1);
  }

  /// The key comes first to one home, and the PUT to the other.
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aPutThatAKeyHasCrossedIsCancelledWhileAHomeIsDead(int dead) {
    var six = new UncheckedCluster(6, 512 << 20);
    var homes = new ArrayList<>(six.servers.stream().filter(it -> it.isHomeOf("roll")).toList());
    Server guest = six.servers.stream().filter(it -> !homes.contains(it)).findFirst().orElseThrow();
    kill(homes.remove(dead));
    OpenStory desk = six.laptop("ben", homes.getLast(), true).open("roll");
    desk.insert(0, "Dead: 1");
    OpenStory script = six.script("ana", guest).open("roll");
    six.millisUntil(() -> desk.unsaved() == 0 && script.isLive());
    String put = new PutPrecondition(Set.of(Section.BODY), 7, LossStamp.NONE).spelled();
    script.take(List.of(openingOf(WRITE, put)));
    six.pass(2_000);

    six.delayBetweenServers(20);
    six.loneNodesTakeEdits = true;
    script.take(planIn(script));
    six.pass(10);
    desk.insert(0, "Unconfirmed. ");
    six.pass(2_000);

    assertThat(desk.unsaved()).isZero();
    assertThat(desk.replica().history().editsOf(WRITE, 1, 3))
        .containsExactly(PutField.cancellationOf(new Id(WRITE, 0)));
  }

  /// The second home sees two votes for its write, and the first never hears that. A pledge would
  /// leave a refill to choose between two.
  @Test
  void noHomePledgesAWriteThatAnotherMayYetCancel() {
    OpenStory desk = openBeforeAPatch();
    Server first = cluster.servers.getFirst();
    Server second = cluster.servers.get(1);
    OpenStory slow = scriptAt(second).open("roll");
    OpenStory next = scriptAt(cluster.servers.getLast()).open("roll");
    cluster.loneNodesTakeEdits = true;
    cluster.pass(500);
    Runnable mend = cluster.cutOff(cluster.servers.getLast());
    next.take(List.of(PutField.cancellationOf(new Id(WRITE, 0))));
    cluster.delayBetweenServers(50);
    List<String> pledgesBefore = pledgesOn(second);
    slow.take(planIn(slow));
    cluster.millisUntil(() -> stepsOfTheWriteOn(first) == 3);
    cluster.network.cut(new SimNetwork.Cut(List.of(second.host), List.of(first.host)));
    cluster.pass(300);
    kill(second);

    mend.run();
    cluster.pass(5_000);

    assertThat(desk.replica().history().editsOf(WRITE, 1, 3))
        .containsExactly(PutField.cancellationOf(new Id(WRITE, 0)));
    assertThat(pledgesOn(second)).isEqualTo(pledgesBefore);
  }

  /// `c` keeps the tentative vote of `a`, and a snapshot of `b` casts the third.
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aConfirmedWriteIsNotCancelledOnAVoteThatASnapshotTookBack(int seed) {
    var six = new UncheckedCluster(6, 512 << 20, seed);
    List<Server> homes = six.servers.stream().filter(it -> it.isHomeOf("roll")).toList();
    Server a = homes.getFirst();
    Server b = homes.get(1);
    Server c = homes.getLast();
    six.laptop("ben", c, true).open("roll").insert(0, "Dead: 1");
    Laptop robot = six.script("ana", c);
    OpenStory script = robot.open("roll");
    Laptop next = six.script("ana", b);
    OpenStory canceller = next.open("roll");
    script.take(List.of(openingOf(WRITE, "")));
    six.pass(3_000);
    six.loneNodesTakeEdits = true;
    DurableState snapshot = b.disk.copy();

    six.servers.stream().filter(it -> it != a && it != b).forEach(it -> six.mute(b, it));
    Runnable mendFromB = six.mute(b, a);
    six.servers.stream().filter(it -> it != b).forEach(it -> six.mute(it, b));
    c.stallWritesFor(15);
    script.take(planIn(script));
    while (stepsOfTheWriteOn(a) < 3) {
      six.pass(1);
    }
    six.mute(c, a);
    six.pass(20);
    six.mute(a, c);
    canceller.take(List.of(PutField.cancellationOf(new Id(WRITE, 0))));
    six.pass(10);
    next.machine.offline();
    mendFromB.run();
    six.pass(700);

    assertThat(stepsOfTheWriteOn(b)).as("the cancellation").isEqualTo(2);
    assertThat(stepsOfTheWriteOn(a)).as("the write, for which it has voted").isEqualTo(3);
    Server restored = six.restart(b, snapshot.markedAsRebooted());
    six.mute(a, restored);
    six.mute(restored, a);
    restored.node.read("roll", _ -> {});
    six.millisUntil(() -> script.unsaved() == 0);
    robot.machine.offline();
    List.of(restored, c).forEach(six::restart);
    six.pass(10_000);

    assertThat(Replica.load(six.savedBatches("roll")).text()).isEqualTo("Dead: 13");
  }

  @Test
  void aPatchMergesWithAKeyThatIsSavedWhileItIsPlanned() {
    OpenStory desk = openBeforeAPatch();
    OpenStory script = scriptAt(cluster.servers.getFirst()).open("roll");
    cluster.pass(5_000);
    List<Edit> plan = planIn(script);
    desk.insert(0, "Unconfirmed. ");
    cluster.millisUntil(() -> desk.unsaved() == 0);

    script.take(plan);
    cluster.pass(10_000);

    // A laptop, unlike a node, would make a refused write again under another author.
    assertThat(desk.replica().history().count(WRITE)).isEqualTo(plan.getLast().end());
    assertNoAlarm();
  }

  @Test
  void anEmptyHomeTakesNoLateKeyWhileTheThirdIsDown() {
    Server unaware = cluster.servers.getLast();
    OpenStory desk = ben.open("roll");
    desk.insert(0, "Dead: 1");
    cluster.pass(2_000);
    cluster.loneNodesTakeEdits = true;
    Runnable mend = cluster.cutOff(unaware);
    desk.insert(7, "3");
    cluster.pass(500);
    ben.machine.offline();

    var order = new OneArchiving("roll", "roll.1");
    kill(cluster.servers.getFirst());
    mend.run();
    cluster.wipe(cluster.servers.get(1)).node.setArchived(order);
    unaware.node.setArchived(order);
    cluster.pass(2_000);
    cluster.servers.get(1).node.read("roll", _ -> {});
    cluster.pass(8_000);
    cluster.restart(cluster.servers.getFirst()).node.setArchived(order);
    cluster.pass(10_000);

    assertThat(savedText()).isEqualTo("Dead: 1");
  }

  /// An empty home's lacking a step shows nothing, since it may have voted for it.
  @Test
  void aRebuildKeepsTheLastKeysOfAnArchivedStory() {
    OpenStory desk = ben.open("roll");
    desk.insert(0, "Dead: 1");
    cluster.millisUntil(() -> desk.unsaved() == 0);
    ben.machine.offline();

    cluster.servers.forEach(LateWriteTest::kill);
    cluster.restart(cluster.servers.getFirst());
    List.copyOf(cluster.servers.subList(1, 3)).forEach(cluster::wipe);
    cluster.servers.forEach(it -> it.node.setArchived(new OneArchiving("roll", "roll.1")));
    cluster.pass(5_000);
    int shard = UncheckedCluster.SHARDS.of("roll");
    cluster.servers.forEach(it -> it.node.recover(shard, List.of()));
    cluster.pass(15_000);

    assertThat(savedText()).isEqualTo("Dead: 1");
  }

  private OpenStory scriptBeside(boolean isAHomeDown) {
    if (isAHomeDown) {
      cluster.servers.get(1).process().pause();
    }
    OpenStory script = scriptAt(cluster.servers.getFirst()).open("roll");
    cluster.pass(5_000);
    return script;
  }

  private Laptop scriptAt(Server server) {
    scripts.add(cluster.script("ana", server));
    return scripts.getLast();
  }

  private String savedText() {
    return Replica.load(cluster.savedBatches("roll")).text();
  }

  private void assertNoAlarm() {
    assertThat(cluster.servers).allMatch(it -> it.node.meter(Meter.DISPUTES_TOTAL) == 0);
  }

  private OpenStory openBeforeAPatch() {
    return openBeforeAWrite("");
  }

  private OpenStory openBeforeAPut() {
    return openBeforeAWrite(new PutPrecondition(Set.of(Section.BODY), 7, LossStamp.NONE).spelled());
  }

  private OpenStory openBeforeAWrite(String opening) {
    OpenStory desk = ben.open("roll");
    desk.insert(0, "Dead: 1");
    scriptAt(cluster.servers.getLast()).open("roll").take(List.of(openingOf(WRITE, opening)));
    cluster.pass(500);
    return desk;
  }

  private Edit openingOf(Author write, String precondition) {
    long epochSeconds = cluster.servers.getFirst().process().epochMillis() / 1000;
    return new Edit.Field(
        write, 0, new CausalStamp(epochSeconds, List.of()), PutField.NAME, precondition);
  }

  /// Only the first home gets it, and that home's votes still get through.
  private void leaveALargeWriteWithTheFirstHome() {
    Server first = cluster.servers.getFirst();
    Laptop script = scriptAt(first);
    OpenStory read = script.open("roll");
    cluster.pass(500);
    first.host.largestPacketToNodes = 1_000;
    read.take(planIn(read, "request ".repeat(250)));
    cluster.pass(100);
    script.machine.offline();
  }

  private static int stepsOfTheWriteOn(Server home) {
    return home.disk.contentsOf(DiskLayout.storyPrefix("roll")).count(WRITE);
  }

  private static List<String> pledgesOn(Server home) {
    return home.disk.read(DiskLayout.storyPrefix("roll")).stream()
        .filter(it -> DiskLayout.sectionOf(it.key()) == DiskLayout.Section.PLEDGED)
        .map(it -> HexFormat.of().formatHex(it.value()))
        .toList();
  }

  private static void kill(Server server) {
    server.process().end();
    server.host.onDeath(false);
  }

  private static List<Edit> planIn(OpenStory read) {
    return planIn(read, "request text");
  }

  private static List<Edit> planIn(OpenStory read, String request) {
    Id last = read.replica().idAt(6);
    String record = PutField.recordPrefix(Section.BODY.fieldName()) + request;
    return List.of(
        new Edit.Field(WRITE, 1, new CausalStamp(0, List.of(last), 2), PutField.NAME, record),
        new Edit.Insert(WRITE, 2, null, last, Side.RIGHT, "3"));
  }
}
