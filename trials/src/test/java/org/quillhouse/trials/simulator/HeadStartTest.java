package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;
import org.quillhouse.trials.simulator.world.SimSocket;

/// What a node is spared while it catches up after its start, and what must not wait for that.
class HeadStartTest {
  private static final String LONG = "long";

  private final UncheckedCluster cluster = new UncheckedCluster(9, 512 << 20);

  /// Each is a node and a story.
  private final List<List<String>> opens = new ArrayList<>();

  @Test
  void aNodeIsOpenedNoStoryInUseUntilItHasCaughtUpAndThenEachOfThem() {
    Server late = homesOf("s0").getFirst();
    List<String> ids =
        IntStream.range(0, 60).mapToObj(it -> "s" + it).filter(late::isHomeOf).toList();
    List<OpenStory> stories =
        ids.stream().map(id -> cluster.laptop(id, guestsOf(id).getFirst(), true).open(id)).toList();
    cluster.pass(15_000);
    late.process().pause();
    stories.forEach(it -> it.insert(0, "missed"));
    cluster.pass(3_000);

    Server back = reboot(late);
    cluster.millisUntil(() -> isInSync(back));

    assertThat(storiesOpenedOn(back)).isEmpty();
    assertThat(back.node.meter(Meter.RANGE_STORIES_TOTAL)).isEqualTo(ids.size());
    cluster.pass(300);
    assertThat(storiesOpenedOn(back)).containsAll(ids);
  }

  @Test
  void withAnotherHomeDownAKeyDoesNotWaitForTheWholeShard() {
    List<Server> homes = homesOf("s");
    OpenStory story = cluster.laptop("ana", guestsOf("s").getFirst(), true).open("s");
    cluster.pass(15_000);
    homes.getFirst().process().pause();
    for (int i = 0; i < 100; i++) {
      cluster.laptop("u" + i, homes.getLast(), true).open("other" + i).insert(0, "missed");
    }
    cluster.pass(3_000);
    cluster.bulkReadMillis = 3_000;
    homes.get(1).process().pause();
    cluster.pass(3_000);

    Server back = cluster.restart(homes.getFirst());
    story.insert(0, "y");

    assertThat(cluster.millisUntil(() -> story.unsaved() == 0)).isLessThan(2_000);
    assertThat(back.node.isAnyNodeStarting()).isTrue();
  }

  @Test
  void afterABlackoutNoGuestDownloadsALongStoryForAFewLaptops() {
    List<Laptop> laptops = new ArrayList<>();
    List<OpenStory> stories = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      laptops.add(cluster.laptop("u" + i, cluster.servers.get(i % 9), false));
      stories.add(laptops.getLast().open(LONG));
    }
    stories.getFirst().insert(0, "word ".repeat(12_000));
    cluster.pass(15_000);

    blackOut(stories);
    cluster.millisUntil(() -> stories.stream().allMatch(it -> it.replica().length() == 60_020));

    assertThat(guestsOf(LONG)).allMatch(it -> it.node.meter(Meter.EDITS_SAVED_TOTAL) == 0);
  }

  @Test
  void aGuestDoesNotWaitForALaptopThatCannotMove() {
    Laptop laptop = cluster.laptop("ana", guestsOf(LONG).getFirst(), true);
    OpenStory story = laptop.open(LONG);
    story.insert(0, "word ".repeat(12_000));
    cluster.pass(15_000);
    laptop.machine.offline();
    blackOut(List.of(story));
    serveAShortStoryOn(guestsOf(LONG).getFirst());

    laptop.machine.online();

    assertThat(cluster.millisUntil(() -> story.unsaved() == 0)).isLessThan(1_200);
  }

  @Test
  void afterABlackoutLaptopsDialTheirStandbysOnlyOnceTheirKeysAreSaved() {
    List<OpenStory> stories =
        IntStream.range(0, 20)
            .mapToObj(i -> cluster.laptop("u" + i, cluster.servers.get(i % 9), false).open("s" + i))
            .toList();
    cluster.pass(15_000);

    blackOut(stories);
    cluster.millisUntil(() -> stories.stream().allMatch(it -> it.unsaved() == 0));

    assertThat(laptopsConnected()).isLessThan(25);
    cluster.pass(15_000);
    assertThat(laptopsConnected()).isEqualTo(40);
  }

  @Test
  void aNodeThatLagsBehindTheOthersPassesItsLaptopsOn() {
    cluster.pass(15_000);
    List.copyOf(cluster.servers).forEach(this::reboot);
    Server slow = cluster.servers.getFirst();
    slow.process().pause();
    cluster.pass(3_000);
    Server back = reboot(slow);
    cluster.millisUntil(back.node::isReady);
    back.stallWritesFor(400);
    cluster.diskMillis = 200;

    Laptop laptop = cluster.laptop("ana", back, false);
    laptop.machine.open("s", _ -> {}, _ -> {});
    cluster.millisUntil(() -> isInSync(back));

    assertThat(laptop.links).hasSize(2).startsWith(back.member.name());
  }

  @Test
  void aLaptopIsNotPassedToAndFroBetweenAGuestAndAHomeThatLags() {
    OpenStory story = cluster.laptop("ben", homesOf(LONG).getLast(), true).open(LONG);
    Server guest =
        guestsOf(LONG).stream()
            .filter(it -> it.member.rack().equals(homesOf(LONG).getFirst().member.rack()))
            .findFirst()
            .orElseThrow();
    Laptop laptop = cluster.laptop("ana", guest, false);
    story.insert(0, "word ".repeat(12_000));
    OpenStory copy = laptop.open(LONG);
    cluster.pass(15_000);
    laptop.machine.offline();
    blackOut(List.of(story));
    serveAShortStoryOn(guest);
    cluster.millisUntil(() -> story.unsaved() == 0);
    cluster.diskMillis = 400;
    Server lagging = reboot(homesOf(LONG).getFirst());
    cluster.millisUntil(() -> lagging.node.meter(Meter.PEERS_REACHABLE) == 8);
    laptop.links.clear();

    laptop.machine.online();
    cluster.millisUntil(copy::isLive);

    assertThat(laptop.links).containsExactly(guest.member.name());
  }

  /// An open that has had to wait is what shows the node that all have just started.
  private void serveAShortStoryOn(Server before) {
    Server server =
        cluster.servers.stream()
            .filter(it -> it.member.equals(before.member))
            .findAny()
            .orElseThrow();
    cluster.millisUntil(server.node::isReady);
    cluster.laptop("cy", server, true).open("short");
    assertThat(server.node.hasStartedWithOthers()).isTrue();
  }

  private void blackOut(List<OpenStory> stories) {
    cluster.servers.forEach(it -> it.process().pause());
    stories.forEach(it -> it.insert(0, "y"));
    cluster.pass(10_000);
    cluster.diskMillis = 100;
    List.copyOf(cluster.servers).forEach(this::reboot);
  }

  private Server reboot(Server server) {
    server.disk.markedAsRebooted();
    cluster.observe((_, node) -> new OpenCounter(node));
    return cluster.restart(server);
  }

  private long laptopsConnected() {
    return cluster.servers.stream().mapToLong(it -> it.node.meter(Meter.LAPTOPS)).sum();
  }

  private List<String> storiesOpenedOn(Server server) {
    return opens.stream()
        .filter(it -> it.getFirst().equals(server.member.name()))
        .map(List::getLast)
        .toList();
  }

  private static boolean isInSync(Server server) {
    return server.node.isReady()
        && server.node.meter(Meter.SHARDS_VOUCHED) == server.node.meter(Meter.SHARDS_HOME);
  }

  private List<Server> homesOf(String story) {
    return cluster.servers.stream().filter(it -> it.isHomeOf(story)).toList();
  }

  private List<Server> guestsOf(String story) {
    return cluster.servers.stream().filter(it -> !it.isHomeOf(story)).toList();
  }

  private final class OpenCounter implements SimSocket.Observer {
    private final String node;

    OpenCounter(String node) {
      this.node = node;
    }

    @Override
    public void onRequest(byte[] message) {
      if (RequestCodec.decode(message) instanceof Request.Open open) {
        opens.add(List.of(node, open.story()));
      }
    }

    @Override
    public void onReply(byte[] message) {}
  }
}
