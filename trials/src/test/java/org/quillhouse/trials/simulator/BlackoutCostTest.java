package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.cluster.ShardStatus;
import org.quillhouse.sync.node.env.JointStart;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.protocol.ClusterRequest;
import org.quillhouse.sync.protocol.ReplicationReply;
import org.quillhouse.sync.protocol.ReplicationRequest;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;
import org.quillhouse.trials.simulator.world.SimSocket;

/// What nodes say to each other after all have rebooted. Their code is cold then, so each message
/// takes much of the five seconds.
class BlackoutCostTest {
  private static final int STORIES = 40;
  private static final int KEYS = 100;

  private final UncheckedCluster cluster = new UncheckedCluster(6, 512 << 20);
  private final List<OpenStory> stories = new ArrayList<>();
  private final List<UncheckedCluster.Laptop> laptops = new ArrayList<>();
  private long stepsForwarded;
  private int laptopsSentElsewhere;
  private int reports;
  private int coversAskedFor;

  @Test
  void noLogIsSentToAHomeThatHasIt() {
    type();
    reboot(cluster.servers);
    cluster.diskMillis = 50;
    cluster.delayBetweenServers(50);

    stories.forEach(story -> story.insert(0, "y"));
    cluster.millisUntil(() -> stories.stream().allMatch(it -> it.unsaved() == 0));

    assertThat(stepsForwarded).isPositive().isLessThan(STORIES * KEYS);
  }

  @Test
  void aLaptopIsNotSentFromNodeToNodeWhileTwoHomesAreCatchingUp() {
    List<Server> homes = cluster.servers.stream().filter(it -> it.isHomeOf("s")).toList();
    OpenStory story = cluster.laptop("ana", homes.getFirst(), true).open("s");
    // Without the third home and their witnesses, the two must wait.
    cluster.servers.stream()
        .filter(it -> !homes.subList(0, 2).contains(it))
        .forEach(it -> it.process().pause());
    reboot(homes.subList(0, 2));

    story.insert(0, "y");
    cluster.pass(5_000);

    assertThat(story.unsaved()).isPositive();
    assertThat(laptopsSentElsewhere).isZero();
  }

  @Test
  void norDoesItLeaveByItselfUnlessThatLasts() {
    List<Server> homes = cluster.servers.stream().filter(it -> it.isHomeOf("s")).toList();
    UncheckedCluster.Laptop laptop = cluster.laptop("ana", homes.getFirst(), false);
    OpenStory story = laptop.open("s");
    cluster.servers.stream()
        .filter(it -> !homes.subList(0, 2).contains(it))
        .forEach(it -> it.process().pause());
    reboot(homes.subList(0, 2));
    story.insert(0, "y");
    cluster.pass(3_000);
    laptop.links.clear();

    cluster.pass(6_000);
    assertThat(laptop.links).as("its moves while the nodes start").isEmpty();
    cluster.pass(10_000);
    assertThat(laptop.links).as("its moves once they seem stuck").isNotEmpty();
  }

  @Test
  void theLogsThatItLeavesAreSettledSoThatRangesCarryTheirStories() {
    type();
    laptops.forEach(it -> it.machine.stop(() -> {}));
    List.copyOf(cluster.servers).forEach(cluster::restart);
    cluster.pass(20_000);

    Node emptied = cluster.wipe(cluster.servers.getFirst()).node;
    cluster.pass(5_000);

    assertThat(emptied.meter(Meter.RANGE_STORIES_TOTAL)).isPositive();
    assertThat(emptied.meter(Meter.STORIES_REPAIRED_TOTAL)).isZero();
  }

  /// Work takes no time here, so this is all that timers and back-offs add.
  @ParameterizedTest(name = "one disk is empty: {0}")
  @ValueSource(booleans = {false, true})
  void timersLeaveThreeOfTheFiveSecondsForWork(boolean isOneEmpty) {
    type();
    cluster.servers.forEach(it -> it.process().pause());
    stories.forEach(story -> story.insert(0, "y"));
    cluster.pass(12_000);

    reboot(cluster.servers);
    if (isOneEmpty) {
      cluster.wipe(cluster.servers.getFirst());
    }
    cluster.pass(2_000);

    assertThat(stories).allMatch(it -> it.unsaved() == 0);
    for (Server server : cluster.servers) {
      assertThat(server.node.shards())
          .filteredOn(it -> it.placement().hasHome(server.member.name()))
          .isNotEmpty()
          .allMatch(ShardStatus::vouches);
    }
  }

  @Test
  void noStoryIsOpenedUntilItsNodeHasCaughtUp() {
    type();
    cluster.diskMillis = 100;
    reboot(cluster.servers);

    cluster.millisUntil(() -> cluster.servers.stream().anyMatch(BlackoutCostTest::isAnyInSync));

    assertThat(cluster.servers.stream().mapToLong(it -> it.node.meter(Meter.LAPTOPS)).sum())
        .isPositive();
    assertThat(cluster.servers).allMatch(it -> it.node.meter(Meter.STORIES_LOADED) == 0);
    assertThat(cluster.millisUntil(() -> stories.stream().allMatch(OpenStory::isLive)))
        .isLessThan(2_000);
  }

  @Test
  void aNodeThatRebootsAloneOpensStoriesBeforeItHasCaughtUp() {
    Server alone =
        cluster.servers.stream().filter(it -> !it.isHomeOf("s")).findFirst().orElseThrow();
    cluster.pass(10_000);
    alone.disk.markedAsRebooted();
    cluster.diskMillis = 300;
    Server back = cluster.restart(alone);
    cluster.millisUntil(back.node::isReady);

    cluster.laptop("ana", back, true).machine.open("s", _ -> {}, _ -> {});
    cluster.millisUntil(() -> back.node.meter(Meter.STORIES_LOADED) > 0);

    assertThat(isAnyInSync(back)).isFalse();
  }

  @Test
  void aGuestWhoseHomesAreCatchingUpHearsFromThemOnlyAboutOnceASecond() {
    List<Server> homes = cluster.servers.stream().filter(it -> it.isHomeOf("s")).toList();
    Server guest =
        cluster.servers.stream().filter(it -> !it.isHomeOf("s")).findFirst().orElseThrow();
    cluster.laptop("ana", guest, true).open("s");
    cluster.servers.stream()
        .filter(it -> it != guest && !homes.subList(0, 2).contains(it))
        .forEach(it -> it.process().pause());
    reboot(homes.subList(0, 2));
    cluster.observe(
        (caller, _) -> caller.equals(guest.member.name()) ? new ReportCounter() : new Counter());
    cluster.pass(JointStart.LONGEST_MILLIS - 500);
    assertThat(reports).as("during their head start").isZero();

    cluster.pass(5_000);

    assertThat(reports).as("from two homes").isBetween(2, 16);
  }

  @Test
  void anOverloadedNodeDoesNotRestLongForSmallRanges() {
    type();
    laptops.forEach(it -> it.machine.stop(() -> {}));
    for (int millis = 0; millis < 25_000; millis += 100) {
      overload(cluster.servers.subList(1, 6));
    }
    assertThat(cluster.servers.getLast().node.meter(Meter.OFFER_GAP_MILLIS)).isEqualTo(1_500);

    Server emptied = cluster.wipe(cluster.servers.getFirst());
    for (int millis = 0; millis < 1_000; millis += 100) {
      overload(cluster.servers.subList(1, 6));
    }

    assertThat(emptied.node.meter(Meter.RANGE_STORIES_TOTAL)).isPositive();
  }

  @Test
  void anEmptyDiskAsksForNoCoverThoughItsSourcesWereSlowToBeVerified() {
    type();
    List<Server> homes = cluster.servers.stream().filter(it -> it.isHomeOf("s")).toList();
    List<Server> witnesses = cluster.servers.stream().filter(it -> !it.isHomeOf("s")).toList();
    witnesses.forEach(it -> it.process().pause());
    reboot(homes.subList(0, 2));
    Server emptied = cluster.wipe(homes.getLast());
    cluster.pass(5_000);
    assertThat(isAnyInSync(emptied)).isFalse();

    witnesses.forEach(it -> it.process().resume());
    cluster.millisUntil(() -> isAnyInSync(emptied));

    assertThat(coversAskedFor).isZero();
  }

  @Test
  void theShedderOfAColdNodeKeepsNoSavedKeyFromItsReaders() {
    OpenStory typist = cluster.laptop("ana", homesOf("s").getFirst(), true).open("s");
    OpenStory reader = cluster.laptop("ben", guestsOf("s").getFirst(), true).open("s");
    cluster.diskMillis = 100;
    reboot(cluster.servers);
    overloadUntil(() -> cluster.servers.stream().allMatch(BlackoutCostTest::isAnyInSync));
    cluster.diskMillis = 2;
    overloadUntil(() -> cluster.servers.stream().allMatch(BlackoutCostTest::shedsAllItCan));
    overloadUntil(() -> typist.isLive() && reader.isLive());

    OpenStory second = cluster.laptop("cy", homesOf("s").getFirst(), true).open("s");
    typist.insert(0, "x");
    cluster.millisUntil(() -> reader.replica().length() == 1);
    second.insert(0, "y");

    assertThat(cluster.millisUntil(() -> reader.replica().length() == 2)).isLessThan(250);
  }

  /// A refused laptop would leave the shedder's whole gap before it offered its keys again.
  @Test
  void aHomeThatIsTheLastToCatchUpKeepsKeysUntilItHas() {
    List<Server> homes = homesOf("s");
    UncheckedCluster.Laptop laptop = cluster.laptop("ana", homes.getFirst(), true);
    OpenStory story = laptop.open("s");
    story.insert(0, "x");
    cluster.pass(1_000);
    cluster.diskMillis = 100;
    reboot(cluster.servers);
    cluster.wipe(homesOf("s").getFirst());
    story.insert(0, "y");

    overloadUntil(() -> story.unsaved() == 0);

    assertThat(laptop.refusals).isEmpty();
  }

  /// Garbage stands for work, since it is the same on any machine.
  @Test
  void aNodeOfThirtyWaitsToCatchUpAtNoMoreCostThanItsOwnShardsNeed() {
    var large = new UncheckedCluster(30, 512 << 20, 1, new Shards(1024));
    large.diskMillis = 50;
    large.delayBetweenServers(50);
    for (Server server : List.copyOf(large.servers)) {
      server.disk.markedAsRebooted();
      large.restart(server);
    }
    large.millisUntil(() -> large.servers.stream().allMatch(it -> it.node.isReady()));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    large.pass(1_000);

    long bytesANode = (threads.getCurrentThreadAllocatedBytes() - before) / 30;
    assertThat(large.servers).allMatch(BlackoutCostTest::isAnyInSync);
    assertThat(bytesANode).isLessThan(7_000_000);
  }

  private List<Server> homesOf(String story) {
    return cluster.servers.stream().filter(it -> it.isHomeOf(story)).toList();
  }

  private List<Server> guestsOf(String story) {
    return cluster.servers.stream().filter(it -> !it.isHomeOf(story)).toList();
  }

  private void overloadUntil(BooleanSupplier isDone) {
    for (int millis = 0; !isDone.getAsBoolean(); millis += 100) {
      assertThat(millis).isLessThan(JointStart.LONGEST_MILLIS);
      overload(cluster.servers.stream().filter(it -> it.node.isReady()).toList());
    }
  }

  private static boolean shedsAllItCan(Server server) {
    return server.node.meter(Meter.OFFER_GAP_MILLIS) == 1_500;
  }

  private void overload(List<Server> servers) {
    servers.forEach(it -> it.node.onQueueingDelay(1_000));
    cluster.pass(100);
  }

  private static boolean isAnyInSync(Server server) {
    return server.node.isReady() && server.node.meter(Meter.SHARDS_VOUCHED) > 0;
  }

  private void reboot(List<Server> servers) {
    cluster.observe((_, _) -> new Counter());
    for (Server server : List.copyOf(servers)) {
      server.disk.markedAsRebooted();
      cluster.restart(server);
    }
  }

  private void type() {
    for (int i = 0; i < STORIES; i++) {
      laptops.add(cluster.laptop("u" + i, cluster.servers.get(i % 6), false));
      stories.add(laptops.getLast().open("s" + i));
    }
    for (int key = 0; key < KEYS; key++) {
      stories.forEach(story -> story.insert(0, "x"));
      cluster.pass(20);
    }
    cluster.pass(2_000);
  }

  private final class ReportCounter implements SimSocket.Observer {
    @Override
    public void onRequest(byte[] message) {}

    @Override
    public void onReply(byte[] message) {
      reports += ReplyCodec.decode(message) instanceof ReplicationReply.Report ? 1 : 0;
    }
  }

  private final class Counter implements SimSocket.Observer {
    @Override
    public void onRequest(byte[] message) {
      coversAskedFor += RequestCodec.decode(message) instanceof ClusterRequest.Cover ? 1 : 0;
      if (RequestCodec.decode(message) instanceof ReplicationRequest.Forward forward) {
        Batch.decode(forward.batch(), Integer.MAX_VALUE)
            .forEach(it -> stepsForwarded += it.end() - it.number());
      }
    }

    @Override
    public void onReply(byte[] message) {
      laptopsSentElsewhere += ReplyCodec.decode(message) instanceof Reply.Elsewhere ? 1 : 0;
    }
  }
}
