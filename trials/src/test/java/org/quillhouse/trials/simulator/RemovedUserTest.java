package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.Embargoes;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.access.AccessLevel;
import org.quillhouse.sync.node.access.AccessList;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.text.Replica;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.history.History;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;
import org.quillhouse.trials.simulator.world.SimHost;
import org.quillhouse.trials.simulator.world.SimNetwork;

/// Once a removal is acknowledged, that user is sent no later edit (promise 31, R20).
/// `RestrictedStoryTest` has real nodes, and `AccessAfterLossTest` restores and rebuilds.
class RemovedUserTest {
  private static final String STORY = "leak";
  private static final int SEEDS = Integer.getInteger("removal.seeds", 150);

  private UncheckedCluster cluster = new UncheckedCluster(6, 64 << 20);
  private boolean hasStandbys;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whateverIsCutPausedOrRestartedMeanwhile(boolean withStandbys) {
    hasStandbys = withStandbys;
    int removals = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      cluster = new UncheckedCluster(6, 64 << 20, seed);
      removals += removeUnderFaults(seed) ? 1 : 0;
    }
    assertThat(removals).isGreaterThan(SEEDS / 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIsAnythingSavedThatTheyTypeLater(boolean withStandbys) {
    hasStandbys = withStandbys;
    int removals = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      cluster = new UncheckedCluster(6, 64 << 20, seed);
      removals += typeAfterRemovalUnderFaults(seed) ? 1 : 0;
    }
    assertThat(removals).isGreaterThan(SEEDS / 3);
  }

  @Test
  void norByAStandbyThatStandsInForTheirOwnNode() {
    write("ana", "Sources say");
    Laptop ben = cluster.laptop("ben", cluster.servers.getFirst(), false);
    Replica removed = ben.open(STORY).replica();
    OpenStory ana = cluster.laptop("ana", cluster.servers.getFirst(), false).open(STORY);
    cluster.pass(10_000);
    assertThat(restrictTo("ana")).isTrue();

    cluster.servers.stream()
        .filter(server -> server.member.name().equals(ben.links.getLast()))
        .forEach(server -> server.process().pause());
    ana.insert(0, "§");
    cluster.pass(500);

    assertThat(ana.unsaved()).isZero();
    assertThat(removed.text()).doesNotContain("§");
  }

  @Test
  void aRemovedUserKeepsUnsentWordsAndSendsThemWhenAddedAgain() {
    OpenStory ana = write("ana", "Sources say");
    Laptop laptop = cluster.laptop("ben", cluster.servers.getLast(), true);
    OpenStory ben = laptop.open(STORY);
    laptop.machine.offline();
    ben.insert(0, "Two ");
    assertThat(restrictTo("ana")).isTrue();

    laptop.machine.online();
    cluster.pass(10_000);
    assertThat(laptop.refusals).last().asString().contains("no access");
    assertThat(ana.replica().text()).isEqualTo("Sources say");

    assertThat(restrictTo("ana", "ben")).isTrue();
    cluster.millisUntil(() -> ana.replica().text().equals("Two Sources say"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void aMachineWhoseClocksBothStoodStillTakesNoRemovedUsersEdit(int sleeper) {
    write("ana", "Sources say");
    assertThat(restrictTo("ana", "ben")).isTrue();
    Server server = cluster.servers.get(sleeper);
    OpenStory ben = cluster.laptop("ben", server, true).open(STORY);
    ben.insert(11, ".");
    assertThat(cluster.millisUntil(() -> ben.unsaved() == 0)).isLessThan(100);
    cluster.pass(500);
    server.process().pause();
    Runnable heal = cluster.cutOff(server);
    long sleptAtMillis = cluster.servers.get((sleeper + 1) % 6).process().nowMillis();
    assertThat(restrictThrough(cluster.servers.get((sleeper + 1) % 6).node, "ana")).isTrue();
    cluster.pass(AccessRecord.IN_FORCE_MILLIS);
    ben.insert(0, "§");
    cluster.pass(20);
    long sleptMillis = cluster.servers.get((sleeper + 1) % 6).process().nowMillis() - sleptAtMillis;

    server.process().host.clockErrorMillis -= (int) sleptMillis;
    server.process().wakeUp(sleptMillis);
    cluster.pass(1_000);
    heal.run();
    cluster.pass(20_000);

    assertThat(TextSnapshot.of(History.of(cluster.savedBatches(STORY))).text())
        .isEqualTo("Sources say.");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 8, 10, 12, 16, 1_000})
  void aReportersClearingOfAnEmbargoNeverCountsWheneverHisNodeDies(int diesAtMillis) {
    cluster.roles.put("ben", UserRole.REPORTER);
    write("eve", "Rates").setField("embargo", "2999-01-01T00:00:00Z");
    OpenStory eve = cluster.laptop("eve", cluster.servers.getLast(), true).open(STORY);
    OpenStory ben = write("ben", "");
    cluster.pass(1_000);

    ben.setField("embargo", "");
    ben.insert(5, " rise");
    for (int millis = 0; millis <= 3_000; millis++) {
      if (millis == diesAtMillis) {
        cluster.restart(cluster.servers.getFirst());
      }
      cluster.pass(1);
      assertThat(embargoOf(eve)).isEqualTo("2999-01-01T00:00:00Z");
    }
    cluster.millisUntil(() -> eve.replica().text().equals("Rates rise"));

    ben.setField("embargo", "3000-01-01T00:00:00Z");
    cluster.millisUntil(() -> embargoOf(eve).startsWith("3000"));
    eve.setField("embargo", "");
    cluster.pass(1_000);
    assertThat(embargoOf(ben)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesItCountOnANodeWhoseClockIsPastTheEmbargo(boolean hasJustStarted) {
    cluster.roles.put("ben", UserRole.REPORTER);
    Server fast = cluster.servers.getFirst();
    String inAnHour = Instant.ofEpochMilli(fast.process().epochMillis() + 3_600_000).toString();
    write("eve", "Rates").setField("embargo", inAnHour);
    OpenStory eve = cluster.laptop("eve", cluster.servers.getLast(), true).open(STORY);
    OpenStory ben = cluster.laptop("ben", fast, true).open(STORY);
    fast.host.clockErrorMillis = 7_200_000;
    cluster.pass(10_000);
    if (hasJustStarted) {
      cluster.restart(fast);
    }

    ben.setField("embargo", "");
    ben.insert(5, " rise");

    cluster.millisUntil(() -> eve.replica().text().equals("Rates rise"));
    assertThat(embargoOf(eve)).isEqualTo(inAnHour);
  }

  private static String embargoOf(OpenStory story) {
    return Embargoes.fieldsOf(story.replica().history()).getOrDefault("embargo", "");
  }

  /// Returns whether the removal was acknowledged.
  private boolean removeUnderFaults(int seed) {
    var random = new SplittableRandom(seed);
    write("ana", "Sources say");
    if (random.nextBoolean()) {
      restrictTo("ana", "ben");
    }
    List<OpenStory> typists =
        cluster.servers.stream().map(it -> cluster.laptop("ana", it, true).open(STORY)).toList();
    List<Replica> removed = watchOnEveryNode("ben");
    if (hasStandbys) {
      cluster.pass(1 << random.nextInt(12));
    }
    var heals = new ArrayList<Runnable>();
    IntStream.range(0, random.nextInt(4)).forEach(_ -> heals.add(fault(random)));

    boolean isAcknowledged = restrictTo("ana");
    for (int round = 0; round < 12; round++) {
      if (random.nextInt(4) == 0) {
        heals.add(fault(random));
      } else if (!heals.isEmpty()) {
        heals.remove(random.nextInt(heals.size())).run();
      }
      typists.forEach(it -> it.insert(0, "§"));
      cluster.pass(1 << random.nextInt(11));
    }
    heals.forEach(Runnable::run);
    cluster.millisUntil(() -> typists.stream().allMatch(it -> it.unsaved() == 0));
    cluster.pass(1_000);

    assertThat(removed)
        .as("seed %d", seed)
        .noneMatch(it -> isAcknowledged && it.text().contains("§"));
    return isAcknowledged;
  }

  /// Some of the laptops had the story open before, and some open it only to send their words.
  private boolean typeAfterRemovalUnderFaults(int seed) {
    var random = new SplittableRandom(seed);
    write("ana", "Sources say");
    if (random.nextBoolean()) {
      restrictTo("ana", "ben");
    }
    List<Laptop> laptops =
        cluster.servers.stream().map(it -> cluster.laptop("ben", it, !hasStandbys)).toList();
    List<OpenStory> stories = laptops.stream().map(it -> it.open(STORY)).toList();
    laptops.stream().filter(_ -> random.nextBoolean()).forEach(it -> it.machine.offline());
    cluster.pass(1 << random.nextInt(13));
    var heals = new ArrayList<Runnable>();
    IntStream.range(0, random.nextInt(1, 4)).forEach(_ -> heals.add(fault(random)));

    boolean isAcknowledged = restrictTo("ana");
    cluster.pass(AccessRecord.IN_FORCE_MILLIS);

    IntStream.range(0, laptops.size())
        .filter(i -> laptops.get(i).refusals.stream().noneMatch(it -> it.contains("no access")))
        .forEach(i -> stories.get(i).insert(0, "§"));
    laptops.forEach(it -> it.machine.online());
    cluster.pass(1 << random.nextInt(12));
    heals.forEach(Runnable::run);
    cluster.pass(5_000);
    if (isAcknowledged) {
      assertThat(TextSnapshot.of(History.of(cluster.savedBatches(STORY))).text())
          .as("seed %d", seed)
          .isEqualTo("Sources say");
    }
    return isAcknowledged;
  }

  /// Returns what ends it.
  private Runnable fault(SplittableRandom random) {
    Server server = cluster.servers.get(random.nextInt(6));
    return switch (random.nextInt(5)) {
      case 0 -> cluster.cutOff(server);
      case 1 -> {
        server.process().pause();
        yield server.process()::resume;
      }
      case 2 -> {
        cluster.restart(server);
        yield () -> {};
      }
      default -> {
        List<SimHost> others =
            cluster.servers.stream()
                .filter(_ -> random.nextBoolean())
                .map(it -> it.process().host)
                .toList();
        var cut = new SimNetwork.Cut(others, List.of(server.process().host));
        cluster.network.cut(cut);
        yield () -> cluster.network.mend(cut);
      }
    };
  }

  private List<Replica> watchOnEveryNode(String user) {
    return cluster.servers.stream()
        .map(it -> cluster.laptop(user, it, !hasStandbys).open(STORY).replica())
        .toList();
  }

  private OpenStory write(String user, String text) {
    OpenStory story = cluster.laptop(user, cluster.servers.getFirst(), true).open(STORY);
    if (!text.isEmpty()) {
      story.insert(0, text);
    }
    cluster.millisUntil(() -> story.unsaved() == 0);
    return story;
  }

  /// Says whether that was saved, and returns in that very millisecond.
  private boolean restrictTo(String... users) {
    return restrictThrough(cluster.servers.get(cluster.random.nextInt(6)).node, users);
  }

  private boolean restrictThrough(Node node, String... users) {
    return shareThrough(
        node, Stream.of(users).collect(Collectors.toMap(it -> it, _ -> AccessLevel.WRITE)));
  }

  private boolean shareThrough(Node node, Map<String, AccessLevel> users) {
    List<AccessList> lists = List.of(new AccessList(users, Map.of()));
    var answers = new ArrayList<Boolean>();
    node.reads()
        .readAccess(
            STORY,
            read -> {
              if (read instanceof ReadResult.Found<StoryAccess>(StoryAccess access)) {
                node.statements()
                    .add(
                        STORY,
                        access.next(cluster.random.nextLong(), "ana", 0, lists).asEdit(),
                        answers::add);
              }
            });
    for (int millis = 0; answers.isEmpty() && millis < 5_000; millis++) {
      cluster.pass(1);
    }
    return answers.contains(true);
  }
}
