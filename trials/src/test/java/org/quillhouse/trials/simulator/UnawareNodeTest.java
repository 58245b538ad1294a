package org.quillhouse.trials.simulator;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.cluster.ShardStatus;
import org.quillhouse.sync.node.env.Authenticator;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.protocol.ClusterRequest;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;
import org.quillhouse.trials.simulator.world.SimSocket;

/// A node that may have missed a revocation takes no edits (promise 22), and honest users lose only
/// a moment by that.
class UnawareNodeTest {
  private static final int SLEEP_MILLIS = 4_000;

  private final UncheckedCluster cluster = new UncheckedCluster(6, 64 << 20);
  private final Server server = cluster.servers.getFirst();

  @Test
  void aNodeThatIsCutOffTakesNothingAndTheWordsAreSavedAfterTheHeal() {
    OpenStory story = openAndSave(cluster.laptop("ana", server, true), "verdict");
    Runnable heal = cluster.cutOff(server);
    cluster.pass(Authenticator.MAX_NEWS_AGE_MILLIS);

    story.insert(0, "Not ");
    cluster.pass(30_000);

    assertThat(server.node.meter(Meter.UNSAVED_BYTES)).isZero();
    heal.run();
    assertThat(cluster.millisUntil(() -> story.unsaved() == 0)).isLessThan(4_000);
  }

  /// No claim counts until its maker has the node's start on disk, and by then the two share no
  /// shard.
  @Test
  void aNodeThatLosesItsShardsAsItStartsStillGetsNews() {
    var four = new UncheckedCluster(4, 64 << 20);
    four.servers.forEach(it -> it.stallWritesFor(1_000));
    Server emptied = four.wipe(four.servers.getLast());
    four.pass(500);
    for (ShardStatus shard : emptied.node.shards()) {
      if (shard.placement().hasHome("n3")) {
        four.servers.forEach(it -> it.node.learn(shard.placement().replace("n3", "n0")));
      }
    }
    four.pass(5_000);
    OpenStory story = four.laptop("ana", emptied, true).open("s");

    story.insert(0, "verdict");
    four.pass(1_000);

    assertThat(story.unsaved()).isZero();
  }

  /// Their shards wait for an operator, so they never catch up, and what they answer is no news.
  @ParameterizedTest(name = "its question is lost: {0}")
  @ValueSource(booleans = {false, true})
  void aNodeWhoseFellowHomesHaveBothLostTheirDisksStillSavesTheStoriesOfOtherHomes(boolean isLost) {
    List<Placement> placements = server.node.shards().stream().map(ShardStatus::placement).toList();
    var shards = new Shards(placements.size());
    String id =
        IntStream.range(0, 100)
            .mapToObj(it -> "verdict" + it)
            .filter(it -> !placements.get(shards.of(it)).hasHome("n0"))
            .findFirst()
            .orElseThrow();
    OpenStory story = openAndSave(cluster.laptop("ana", server, true), id);
    Placement own = placements.stream().filter(it -> it.hasHome("n0")).findFirst().orElseThrow();
    IntStream.range(1, 6)
        .filter(it -> own.hasHome("n" + it))
        .forEach(it -> cluster.wipe(cluster.servers.get(it)));
    cluster.pass(5_000);

    story.insert(0, "Not ");
    if (isLost) {
      List.copyOf(server.host.sockets).stream()
          .filter(it -> !it.remote().isLaptop && !own.hasHome(it.remote().name))
          .forEach(SimSocket::reset);
    }
    cluster.pass(1_000);

    assertThat(story.unsaved()).isZero();
  }

  /// Time in which a node was paused counts, and answers that lay in its sockets are old.
  @Test
  void aNodeThatWakesUpCutOffTakesNothing() {
    OpenStory story = openAndSave(cluster.laptop("ana", server, true), "verdict");
    server.process().pause();
    cluster.pass(Authenticator.MAX_NEWS_AGE_MILLIS);
    cluster.cutOff(server);

    story.insert(0, "Not ");
    cluster.pass(100);
    server.process().resume();
    cluster.pass(5_000);

    assertThat(server.node.meter(Meter.UNSAVED_BYTES)).isZero();
  }

  /// A revocation may be on only the disk that was lost, and the one that is out of reach.
  @Test
  void aPeerWithAnEmptyDiskIsNoSourceOfNews() {
    var three = new UncheckedCluster(3, 64 << 20);
    Node node = three.servers.get(0).node;
    three.wipe(three.servers.get(2));
    Runnable heal = three.cutOff(three.servers.get(1));
    three.pass(100);
    long wipedMillis = three.servers.get(0).process().nowMillis();

    three.pass(10_000);

    assertThat(node.isReachable("n2")).isTrue();
    assertThat(node.hasNewsAsOf(wipedMillis)).isFalse();
    heal.run();
    assertThat(three.millisUntil(() -> node.hasNewsAsOf(wipedMillis))).isLessThan(4_000);
  }

  @Test
  void aMachineThatWakesFromASuspensionTakesNothingOnOldNews() {
    assertThat(unsavedBytesAfterASuspension(0)).isZero();
  }

  @Test
  void aMachineWhoseTimeOfDayAlsoStoodStillTakesNothingOnOldNews() {
    assertThat(unsavedBytesAfterASuspension(SLEEP_MILLIS)).as("took an edit on old news").isZero();
  }

  /// A search relies on proofs of a certain age, and first has the clocks checked.
  @ParameterizedTest
  @ValueSource(ints = {150, SLEEP_MILLIS})
  void aPeersClockShowsSuchAMachineThatItsProofsAreOld(int sleepMillis) {
    cluster.pass(5_000);
    long sleptAtMillis = server.process().nowMillis();
    assertThat(server.node.freshness().since(2_000)).isLessThan(sleptAtMillis);
    server.process().pause();
    cluster.pass(sleepMillis);
    server.process().host.clockErrorMillis -= sleepMillis;
    server.process().wakeUp(sleepMillis);

    server.node.checkClocks();
    int tookMillis =
        cluster.millisUntil(() -> server.node.freshness().isCheckedUntil(sleptAtMillis + 1));

    assertThat(server.node.freshness().since(2_000)).isGreaterThan(sleptAtMillis);
    assertThat(tookMillis).isLessThan(sleepMillis / 4);
  }

  @Test
  void aClockThatKeepsJumpingDelaysEachSaveByOnePing() {
    Laptop ana = cluster.laptop("ana", server, true);
    OpenStory story = openAndSave(ana, "verdict");

    for (int key = 0; key < 20; key++) {
      story.insert(0, "x");
      int millis =
          cluster.millisUntil(() -> {
            server.process().host.clockErrorMillis += 3_000;
            return story.unsaved() == 0;
          });
      assertThat(millis).isLessThan(500);
    }
    assertThat(ana.refusals).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_000, 2_500, 10_000})
  void aLaptopLeavesSuchANode(int cutForMillis) {
    OpenStory story = openAndSave(cluster.laptop("ana", server, false), "verdict");
    cluster.cutOff(server);
    cluster.pass(cutForMillis);

    story.insert(0, "Not ");

    assertThat(cluster.millisUntil(() -> story.unsaved() == 0)).isLessThan(1_500);
  }

  @Test
  void nobodyIsRefusedWhileOneOtherRackIsInReach() {
    cluster.servers.stream()
        .filter(it -> it.member.rack().equals("rack1"))
        .forEach(it -> it.process().pause());
    Laptop ana = cluster.laptop("ana", server, true);

    for (int i = 0; i < 20; i++) {
      cluster.pass(1_700);
      openAndSave(ana, "story" + i).close();
    }

    assertThat(ana.refusals).isEmpty();
  }

  /// One of the two is the node that is asked for news, and neither is a home of the story.
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aKeyWaitsOnlyMillisecondsLongerIfTheNodeThatIsAskedForNewsHasStopped(int which) {
    List<Server> guests = cluster.servers.stream().filter(it -> !it.isHomeOf("verdict")).toList();
    OpenStory story = openAndSave(cluster.laptop("ana", guests.get(2), true), "verdict");
    story.insert(0, "x");
    int calmMillis = millisToSave(story);

    guests.get(which).process().pause();
    story.insert(0, "x");

    assertThat(millisToSave(story)).isLessThanOrEqualTo(calmMillis + 6);
  }

  @Test
  void theOffersOfOneTurnShareOneQuestionForNews() {
    Laptop ana = cluster.laptop("ana", server, true);
    var stories = IntStream.range(0, 20).mapToObj(i -> openAndSave(ana, "story" + i)).toList();
    var questions = new ArrayList<Request>();
    cluster.observe((_, _) ->
        new SimSocket.Observer() {
          @Override
          public void onRequest(byte[] message) {
            if (RequestCodec.decode(message) instanceof ClusterRequest.AskForNews question) {
              questions.add(question);
            }
          }

          @Override
          public void onReply(byte[] message) {}
        });

    server.process().pause();
    stories.forEach(story -> story.insert(0, "x"));
    cluster.pass(5);
    server.process().resume();
    stories.forEach(this::millisToSave);

    assertThat(questions).hasSize(1);
  }

  @Test
  void nobodyIsRefusedByANodeThatWasOnlySlow() {
    Laptop ana = cluster.laptop("ana", server, true);
    OpenStory story = openAndSave(ana, "verdict");
    server.process().pause();
    cluster.pass(Authenticator.MAX_NEWS_AGE_MILLIS);

    story.insert(0, "Not ");
    cluster.pass(100);
    server.process().resume();

    assertThat(cluster.millisUntil(() -> story.unsaved() == 0)).isLessThan(1_000);
    assertThat(ana.refusals).isEmpty();
  }

  /// As when pings queue behind a refill.
  @Test
  void editsAreSavedThoughEveryPingTakesOverTwoSeconds() {
    Laptop ana = cluster.laptop("ana", server, true);
    OpenStory story = openAndSave(ana, "verdict");
    for (int millis = 100; millis <= 1_200; millis += 100) {
      cluster.delayBetweenServers(millis);
      cluster.pass(1_000);
    }

    story.insert(0, "Not ");

    assertThat(cluster.millisUntil(() -> story.unsaved() == 0)).isLessThan(10_000);
    assertThat(ana.refusals).isEmpty();
  }

  @Test
  void whatWaitedGoesWithARevokedUsersConnection() {
    OpenStory story = openAndSave(cluster.laptop("mallory", server, true), "verdict");
    Runnable heal = cluster.cutOff(server);
    long keptBefore = keptBytes();
    story.insert(
        0, new Random(1).ints(2_000, 'a', 'z').mapToObj(Character::toString).collect(joining()));
    cluster.pass(100);
    assertThat(keptBytes()).isGreaterThan(keptBefore);

    cluster.revoked.add("mallory");
    server.node.recheckTokens();
    heal.run();
    cluster.pass(10_000);

    assertThat(keptBytes()).isZero();
    assertThat(cluster.laptop("ana", server, true).open("verdict").replica().text())
        .isEqualTo("guilty");
  }

  /// Answers that were on their way, or are under 2 s old, are older than the key.
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 50, 1_000})
  void aNodeThatWasCutOffOnlyAMomentAgoTakesNothing(int cutForMillis) {
    OpenStory story = openAndSave(cluster.laptop("ana", server, true), "verdict");
    cluster.cutOff(server);
    cluster.pass(cutForMillis);

    story.insert(0, "Not ");
    cluster.pass(5_000);

    assertThat(server.node.meter(Meter.UNSAVED_BYTES)).isZero();
  }

  private long keptBytes() {
    return server.node.quotas().get(Limit.KEPT_BYTES).used();
  }

  private int millisToSave(OpenStory story) {
    int millis = 0;
    for (; story.unsaved() > 0 && millis < 1_000; millis++) {
      cluster.pass(1);
    }
    assertThat(story.unsaved()).isZero();
    return millis;
  }

  private long unsavedBytesAfterASuspension(int timeOfDayMissedMillis) {
    OpenStory story = openAndSave(cluster.laptop("ana", server, true), "verdict");
    server.process().pause();
    cluster.cutOff(server);
    cluster.pass(SLEEP_MILLIS - 100);
    story.insert(0, "Not ");
    cluster.pass(100);
    server.process().host.clockErrorMillis -= timeOfDayMissedMillis;
    server.process().wakeUp(SLEEP_MILLIS);
    cluster.pass(5_000);
    return server.node.meter(Meter.UNSAVED_BYTES);
  }

  private OpenStory openAndSave(Laptop laptop, String id) {
    OpenStory story = laptop.open(id);
    story.insert(0, "guilty");
    cluster.millisUntil(() -> story.unsaved() == 0);
    cluster.pass(500);
    return story;
  }
}
