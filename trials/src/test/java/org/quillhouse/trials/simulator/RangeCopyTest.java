package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.Backups;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.ReceiptKey;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.replica.HeldEdits;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.DiskLayout.Section;
import org.quillhouse.sync.protocol.ClusterReply;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;
import org.quillhouse.trials.simulator.world.EventQueue;
import org.quillhouse.trials.simulator.world.SimSocket;

/// An empty disk gets one shard of quiet stories, which takes five ranges (R12).
class RangeCopyTest {
  private static final Shards SHARDS = UncheckedCluster.SHARDS;
  private static final List<String> STORIES =
      IntStream.iterate(0, i -> i + 1)
          .mapToObj(i -> "s" + i)
          .filter(id -> SHARDS.of(id) == 0)
          .limit(400)
          .toList();
  private static final List<Disk.Change> ENTRIES =
      STORIES.stream().flatMap(story -> entriesOf(story, textOf(story, 1_500)).stream()).toList();

  @Test
  void noNodeLoadsAStoryAndEachCrossesOnce() {
    var scene = new Scene(1);

    scene.refill();

    assertThat(scene.storiesSent).hasSameSizeAs(STORIES);
    assertThat(scene.cluster.servers)
        .allMatch(server -> server.node.meter(Meter.STORIES_LOADED) == 0);
    scene.assertDisksMatch();
  }

  @Test
  void aDamagedCopyIsNotTaken() {
    var scene = new Scene(1);
    List<String> damaged = List.of(STORIES.get(7), STORIES.get(8));
    for (Server source : scene.cluster.servers.subList(0, 2)) {
      // It decodes and applies, so only its digest shows that it is not what was saved.
      source.disk.apply(entriesOf(damaged.getFirst(), "Not guilty.").subList(0, 1));
      source.disk.apply(
          List.of(
              new Disk.Put(
                  DiskLayout.batch(damaged.getLast(), Section.TAIL, 0), new byte[] {2, 9})));
    }

    Server emptied = scene.wipe();
    scene.cluster.pass(10_000);

    assertThat(emptied.node.meter(Meter.RANGE_STORIES_TOTAL)).isEqualTo(STORIES.size() - 2);
    assertThat(emptied.node.meter(Meter.RANGE_STORIES_REFUSED_TOTAL))
        .as("each at most once from each source, which then withholds it")
        .isBetween(2L, 4L);
    assertThat(damaged)
        .allMatch(story -> emptied.disk.read(DiskLayout.storyPrefix(story)).isEmpty());
  }

  @Test
  void theOtherSourceSendsItInsteadAndTheDamagedOneIsMended() {
    var scene = new Scene(1);
    Server damaged = scene.cluster.servers.getFirst();
    Server sound = scene.cluster.servers.get(1);
    String story = STORIES.get(7);
    damaged.disk.apply(entriesOf(story, "Not guilty.").subList(0, 1));
    sound.process().pause();

    Server emptied = scene.wipe();
    scene.cluster.millisUntil(() -> damaged.node.meter(Meter.STORIES_UNREADABLE) == 1);
    sound.process().resume();
    scene.cluster.millisUntil(() -> damaged.node.meter(Meter.STORIES_UNREADABLE) == 0);
    scene.awaitInSync();

    assertThat(textOn(emptied, story)).isEqualTo(textOf(story, 1_500));
    scene.assertDisksMatch();
  }

  @Test
  void soItDoesThoughItIsAwayForLongWhenTheDamageIsFound() {
    var scene = new Scene(1);
    Server damaged = scene.cluster.servers.getFirst();
    Server sound = scene.cluster.servers.get(1);
    String story = STORIES.get(7);
    damaged.disk.apply(entriesOf(story, "Not guilty.").subList(0, 1));
    sound.process().pause();

    Server emptied = scene.wipe();
    scene.cluster.millisUntil(() -> damaged.node.meter(Meter.STORIES_UNREADABLE) == 1);
    scene.cluster.pass(10_000);
    sound.process().resume();
    scene.cluster.pass(10_000);

    assertThat(damaged.node.meter(Meter.STORIES_UNREADABLE)).isZero();
    scene.awaitInSync();
    assertThat(textOn(emptied, story)).isEqualTo(textOf(story, 1_500));
    scene.assertDisksMatch();
  }

  @Test
  void norIsDamageThatStillDecodesGivenToAReader() {
    var scene = new Scene(1);
    Server damaged = scene.cluster.servers.getFirst();
    String story = STORIES.get(7);
    damaged.disk.apply(entriesOf(story, textOf("another", 1_500)).subList(0, 1));
    var texts = new ArrayList<String>();

    for (int tries = 0; tries < 3; tries++) {
      damaged.node.read(
          story,
          result -> {
            if (result instanceof ReadResult.Found(var batches)) {
              texts.add(Replica.load(batches).text());
            }
          });
      scene.cluster.pass(3_000);
    }

    assertThat(texts).containsOnly(textOf(story, 1_500));
    assertThat(textOn(damaged, story)).isEqualTo(textOf(story, 1_500));
  }

  @Test
  void norToAnAdminWhoAsksForThatVeryCopy() {
    var scene = new Scene(1);
    Server damaged = scene.cluster.servers.getFirst();
    String story = STORIES.get(7);
    damaged.disk.apply(entriesOf(story, textOf("another", 1_500)).subList(0, 1));
    var answers = new ArrayList<ReadResult<List<byte[]>>>();

    damaged.node.reads().readLocal(story, answers::add);
    scene.cluster.pass(1_000);
    damaged.node.reads().readLocal(STORIES.get(8), answers::add);
    scene.cluster.pass(1_000);

    assertThat(answers).hasExactlyElementsOfTypes(ReadResult.NotNow.class, ReadResult.Found.class);
  }

  @Test
  void norIsItGivenToABackup() {
    var scene = new Scene(1);
    Server damaged = scene.cluster.servers.getFirst();
    String story = STORIES.get(7);
    damaged.disk.apply(entriesOf(story, textOf("another", 1_500)).subList(0, 1));
    var answers = new ArrayList<ReadResult<Backups.Copy>>();

    damaged.node.backups().readSaved(new Backups.Wish(story, 0, HeldEdits.NONE), answers::add);
    scene.cluster.millisUntil(() -> !answers.isEmpty());

    assertThat(answers.getFirst())
        .matches(it ->
            !(it instanceof ReadResult.Found<Backups.Copy> found)
                || Replica.load(found.content().batches()).text().equals(textOf(story, 1_500)));
  }

  @Test
  void aStoryThatTheDiskAlreadyHasIsNotWrittenAgain() {
    var scene = new Scene(1);
    String story = STORIES.get(7);

    Server emptied = scene.wipe();
    emptied.disk.apply(entriesOf(story, textOf(story, 1_500)));
    scene.awaitInSync();

    assertThat(scene.storiesSent).contains(story);
    assertThat(emptied.node.meter(Meter.RANGE_STORIES_TOTAL)).isEqualTo(STORIES.size() - 1);
    scene.assertDisksMatch();
  }

  @Test
  void aStoryWithALogComesWithTheOthersAndKeepsItsLog() {
    String story = STORIES.get(7);
    Replica typed = replicaOf(textOf(story, 1_500));
    byte[] log = Batch.encode(List.of(typed.insert(new Author("ana", 1), 0, "Not ", 1)));
    var scene =
        new Scene(
            1,
            List.of(
                new Disk.Put(DiskLayout.batch(story, Section.LOG, 0), log),
                entriesOf(story, typed).getLast()));

    scene.refill();

    assertThat(scene.storiesSent).hasSameSizeAs(STORIES);
    Server emptied = scene.cluster.servers.getLast();
    assertThat(emptied.node.meter(Meter.STORIES_REPAIRED_TOTAL)).isZero();
    assertThat(emptied.disk.has(DiskLayout.batch(story, Section.LOG, 0))).isTrue();
    scene.assertDisksMatch();
  }

  @Test
  void aStoryTooLargeForARangeComesInSeveralAndIsNotLoaded() {
    var scene = new Scene(1);
    UncheckedCluster cluster = scene.cluster;
    Laptop laptop = cluster.laptop("ana", cluster.servers.getFirst(), true);
    OpenStory story = laptop.open(STORIES.get(200));
    story.insert(0, textOf("long", 600_000));
    cluster.millisUntil(() -> story.unsaved() == 0);
    laptop.machine.stop(() -> {});
    cluster.pass(30_000);

    scene.refill();

    assertThat(scene.storiesSent).filteredOn(story.id()::equals).hasSizeGreaterThan(3);
    assertThat(cluster.servers).allMatch(it -> it.node.meter(Meter.STORIES_LOADED) == 0);
    scene.assertDisksMatch();
  }

  @Test
  void largeStoriesTakeTurnsAndGiveBackTheirMemoryThoughConnectionsBreak() {
    var scene = new Scene(1);
    UncheckedCluster cluster = scene.cluster;
    Laptop laptop = cluster.laptop("ana", cluster.servers.getFirst(), true);
    for (String id : STORIES.subList(0, 4)) {
      OpenStory story = laptop.open(id);
      story.insert(0, textOf(id, 400_000));
      cluster.millisUntil(() -> story.unsaved() == 0);
    }
    laptop.machine.stop(() -> {});
    cluster.pass(30_000);
    cluster.bulkReadMillis = 30;

    Server emptied = scene.wipe();
    HeapBudget budget = emptied.node.heapBudget();
    cluster.millisUntil(() -> budget.everLentBytes() > 0);
    scene.breakConnectionsOf(emptied);
    cluster.millisUntil(() -> {
      // Each packs to about 1 MB, and is counted twice.
      assertThat(budget.countedBytes() - HeapBudget.BASE_BYTES).isLessThan(4 << 20);
      return emptied.node.meter(Meter.SHARDS_VOUCHED) == SHARDS.count();
    });

    assertThat(emptied.node.meter(Meter.STORIES_REPAIRED_TOTAL)).isZero();
    scene.assertDisksMatch();
    assertThat(budget.countedBytes() - HeapBudget.BASE_BYTES).isLessThan(256 << 10);
  }

  @Test
  void aCopyWhoseConnectionsBreakGoesOnWhereItWas() {
    var scene = new Scene(1);
    Server emptied = scene.wipe();
    scene.cluster.millisUntil(() -> scene.storiesSent.size() > STORIES.size() / 2);
    long written = emptied.node.meter(Meter.RANGE_STORIES_TOTAL);

    scene.breakConnectionsOf(emptied);
    scene.awaitInSync();

    assertThat(written).isPositive();
    assertThat(scene.storiesSent)
        .containsOnlyOnceElementsOf(scene.storiesSent.subList(0, (int) written));
    assertThat(emptied.node.meter(Meter.STORIES_REPAIRED_TOTAL)).isZero();
    scene.assertDisksMatch();
  }

  /// People correct old stories just as those are on their way, while the copy is being disturbed.
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void noRangeTakesThePlaceOfACorrection(long seed) {
    var scene = new Scene(seed);
    UncheckedCluster cluster = scene.cluster;
    Laptop laptop = cluster.laptop("ana", cluster.servers.getFirst(), false);
    var corrected = new ArrayList<OpenStory>();
    var opened = new HashSet<String>();
    cluster.bulkReadMillis = cluster.random.scaled(20, 400);
    scene.wipe();

    for (int turn = 0; turn < 100; turn++) {
      cluster.pass(cluster.random.nextInt(cluster.bulkReadMillis / 4));
      String story = cluster.random.pick(STORIES);
      if (opened.add(story)) {
        laptop.machine.open(
            story,
            open -> {
              open.insert(0, "Not ");
              corrected.add(open);
            },
            _ -> {});
      }
      Server victim = cluster.random.pick(cluster.servers);
      switch (cluster.random.nextInt(80)) {
        case 0 -> cluster.restart(victim);
        case 1 -> scene.breakConnectionsOf(victim);
        case 2 ->
            cluster.time.after(
                cluster.random.scaled(1, 3_000) * EventQueue.MILLI, cluster.cutOff(victim));
        default -> {}
      }
    }
    cluster.millisUntil(() ->
        corrected.size() == opened.size()
            && corrected.stream().allMatch(open -> open.unsaved() == 0));
    cluster.pass(5_000);
    scene.awaitInSync();

    scene.assertDisksMatch();
    for (Server server : cluster.servers) {
      assertThat(opened).allMatch(story -> textOn(server, story).contains("Not "));
    }
  }

  private static String textOf(String story, int length) {
    int[] letters = new SplittableRandom(story.hashCode()).ints(length, '一', '龥').toArray();
    return new String(letters, 0, length);
  }

  private static Replica replicaOf(String text) {
    var replica = new Replica();
    for (int at = 0; at < text.length(); at += 2_000) {
      replica.insert(
          new Author("ben", 1), at, text.substring(at, Math.min(at + 2_000, text.length())), 0);
    }
    return replica;
  }

  private static List<Disk.Change> entriesOf(String story, String text) {
    return entriesOf(story, replicaOf(text));
  }

  private static List<Disk.Change> entriesOf(String story, Replica replica) {
    return Backups.entriesOf(
        SHARDS, story, List.of(replica.snapshot()), ReceiptKey.seeded(1, 1).checksumKey());
  }

  private static String textOn(Server server, String story) {
    return Replica.load(
            DiskLayout.batches(server.disk.read(DiskLayout.storyPrefix(story)).iterator()))
        .text();
  }

  private static final class Scene implements SimSocket.Observer {
    final UncheckedCluster cluster;
    final List<String> storiesSent = new ArrayList<>();
    int differingSummaries;

    Scene(long seed) {
      this(seed, List.of());
    }

    Scene(long seed, List<Disk.Change> more) {
      cluster = new UncheckedCluster(3, 512 << 20, seed);
      for (Server server : List.copyOf(cluster.servers)) {
        server.disk.apply(ENTRIES);
        server.disk.apply(more);
        cluster.restart(server);
      }
      awaitInSync();
      cluster.observe((_, _) -> this);
    }

    Server wipe() {
      return cluster.wipe(cluster.servers.getLast());
    }

    void refill() {
      wipe();
      awaitInSync();
    }

    void breakConnectionsOf(Server server) {
      List.copyOf(server.host.sockets).forEach(SimSocket::reset);
    }

    void awaitInSync() {
      cluster.millisUntil(() ->
          cluster.servers.stream()
              .allMatch(it -> it.node.meter(Meter.SHARDS_VOUCHED) == SHARDS.count()));
    }

    /// So do the sums that the nodes keep of them, which a story that was written twice would
    /// spoil.
    void assertDisksMatch() {
      for (String story : STORIES) {
        assertThat(cluster.servers.stream().map(server -> textOn(server, story)).distinct().count())
            .as("texts of %s", story)
            .isOne();
      }
      differingSummaries = 0;
      cluster.pass(2_000);
      assertThat(differingSummaries).as("summaries that differ").isZero();
    }

    @Override
    public void onRequest(byte[] message) {}

    @Override
    public void onReply(byte[] message) {
      Reply reply = ReplyCodec.decode(message);
      if (reply instanceof ClusterReply.Range range) {
        range.stories().forEach(story -> storiesSent.add(story.story()));
      } else if (reply instanceof ClusterReply.Summaries(var shards)) {
        differingSummaries += shards.stream().allMatch(it -> it.buckets().isEmpty()) ? 0 : 1;
      }
    }
  }
}
