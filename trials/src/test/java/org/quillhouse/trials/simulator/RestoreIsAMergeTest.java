package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.protocol.Receipt;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.Version;
import org.quillhouse.trials.simulator.world.SeededRandom;

/// Promises 16 and 24, on the simulator's nodes and laptops: after a restore, any one laptop brings
/// back all that it has, whoever wrote it, and nothing else.
class RestoreIsAMergeTest {
  private static final String STORY = "verdict";
  private static final long HEAP_BYTES = 512L << 20;

  private UncheckedCluster cluster = new UncheckedCluster(3, HEAP_BYTES);

  @Test
  void oneWhoOnlyReadBringsBackTheVerySameEditsOfEverybodyElse() {
    Journalist cleo = arrive("cleo");
    List<byte[]> backup = backUpAndGoOn(arrive("ana"), arrive("ben"));
    Version before = saved().history().version();
    cleo.laptop.offline();
    cleo.story.close();
    cluster.restore(STORY, backup, true);

    cleo.laptop.online();

    cluster.millisUntil(() -> saved().history().version().equals(before));
    assertThat(saved().text()).isEqualTo("Verdict: not guilty.");
  }

  @Test
  void aReturnToAStoryThatHasChangedLeavesAnAlertInTheReturnersName() {
    Journalist cleo = arrive("cleo");
    List<byte[]> backup = backUpAndGoOn(arrive("ana"), arrive("ben"));
    cleo.laptop.offline();
    cluster.restore(STORY, backup, true);
    arrive("dan").typeAfter("", "Flash. ");

    cleo.catchUp();

    assertThat(saved().text()).isEqualTo("Flash. Verdict: not guilty.");
    assertThat(saved().history().lacking(Version.EMPTY, Integer.MAX_VALUE))
        .filteredOn(it -> it instanceof Edit.Annotation note && note.body().contains("returned"))
        .extracting(it -> it.author().user())
        .containsExactly("cleo");
  }

  @Test
  void withoutTheOldKeysWordsWaitForTheirAuthor() {
    Journalist ana = arrive("ana");
    Journalist ben = arrive("ben");
    cluster.restore(STORY, backUpAndGoOn(ana, ben), false);

    ana.laptop.online();
    cluster.pass(20_000);

    assertThat(saved().text()).isEqualTo("Verdict: .");
    assertThat(ana.story.isLive()).isFalse();
    assertThat(ana.story.unsaved()).isPositive();
    assertThat(ana.refusals).containsExactly("the desk was restored, and awaits edits by ben");

    ben.catchUp();
    ana.catchUp();

    assertThat(saved().text()).isEqualTo("Verdict: not guilty.");
  }

  /// A story that is sent in the background leaves memory before the receipt for those words comes.
  @Test
  void aCorrectionComesBackThoughItBuildsOnWordsThatWereSentFromAClosedStory() {
    Journalist ana = arrive("ana");
    Journalist ben = arrive("ben");
    ben.typeAfter("", "Train crash.");
    List<byte[]> backup = cluster.savedBatches(STORY);
    ben.typeAfter("crash.", " Dead: 12.");
    ana.laptop.offline();
    ana.typeAfter("12.", " Police are there.");
    ana.story.close();
    ana.laptop.online();
    cluster.millisUntil(() -> ben.screen().endsWith("there."));
    ben.delete("12");
    ben.typeAfter("Dead: ", "31");
    ana.story = ana.open(STORY);
    cluster.millisUntil(() -> ana.screen().contains("31"));
    ana.story.close();
    Stream.of(ana, ben).forEach(it -> it.laptop.offline());
    cluster.restore(STORY, backup, true);

    ana.laptop.online();
    cluster.pass(5_000);

    assertThat(saved().text()).isEqualTo("Train crash. Dead: 31. Police are there.");
    assertThat(ana.refusals).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aClosedStoryComesBackWholeWithNoReceiptOfTheUsersOwnWhileNodesRestart(int seed) {
    cluster = new UncheckedCluster(3, HEAP_BYTES, seed);
    SeededRandom random = cluster.random.fork();
    List<Journalist> all = Stream.of("ana", "ana", "ben", "cleo").map(this::arrive).toList();
    var oracle = new ScreenOracle();
    for (int turn = 0; turn < 20; turn++) {
      edit(random.pick(all), random, oracle);
      cluster.pass(random.scaled(1, 400));
    }
    checkOnceAllAgree(all, oracle);
    String before = saved().text();
    Journalist ana = all.getFirst();
    ana.story.close();
    ana.tampering =
        request ->
            request instanceof Request.ShowReceipts(int id, boolean more, var receipts)
                ? new Request.ShowReceipts(
                    id,
                    more,
                    receipts.stream().filter(it -> !it.author().user().equals("ana")).toList())
                : request;
    all.forEach(it -> it.laptop.offline());
    cluster.restore(STORY, List.of(), true);

    ana.laptop.online();
    cluster.pass(random.scaled(1, 2_000));
    cluster.restart(random.pick(cluster.servers));
    cluster.pass(20_000);

    assertThat(saved().text()).isEqualTo(before);
    assertThat(ana.refusals).noneMatch(it -> it.contains("awaits"));
  }

  /// The node fetches each batch twice, and checks the receipts against the first.
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void changedWordsAreRefusedAfterSoManyHonestBatches(int honestBatches) {
    Journalist mallory = arrive("mallory");
    List<byte[]> backup = backUpAndGoOn(arrive("ana"), arrive("ben"));
    var batches = new AtomicInteger();
    mallory.tampering = forging(() -> batches.getAndIncrement() >= honestBatches);

    cluster.restore(STORY, backup, true);
    cluster.pass(10_000);

    assertThat(batches).hasValueGreaterThan(honestBatches);
    assertThat(saved().text()).isEqualTo("Verdict: .");
  }

  @Test
  void aReceiptIsGoodForNoOtherStory() {
    Journalist mallory = arrive("mallory");
    arrive("ana").typeAfter("", "guilty");
    mallory.laptop.offline();
    mallory.tampering =
        request ->
            request instanceof Request.Open(int id, _, Version has)
                ? new Request.Open(id, "appeal", has)
                : request;

    mallory.laptop.online();
    cluster.millisUntil(() -> !mallory.refusals.isEmpty());

    assertThat(cluster.savedBatches("appeal")).isEmpty();
  }

  /// Or a forger could end a colleague's sentence early.
  @Test
  void norForFewerStepsThanItWasIssuedFor() {
    Journalist mallory = arrive("mallory");
    Journalist ana = arrive("ana");
    ana.typeAfter("", "guilty");
    ana.typeAfter("guilty", "?");
    ana.laptop.offline();
    mallory.tampering =
        request ->
            request instanceof Request.ShowReceipts(int id, boolean more, var receipts)
                ? new Request.ShowReceipts(
                    id,
                    more,
                    receipts.stream()
                        .map(it -> new Receipt(it.issuer(), it.author(), it.count() - 1, it.tag()))
                        .toList())
                : request;

    cluster.restore(STORY, List.of(), true);
    cluster.millisUntil(() -> !mallory.refusals.isEmpty());

    assertThat(saved().text()).isEmpty();
  }

  /// The cluster cannot tell such receipts from those of a copy that differs.
  @Test
  void receiptsOfAKeyThatTheBackupLacksDoNotBarASoundCopy() {
    Journalist ana = arrive("ana");
    Journalist ben = arrive("ben");
    List<byte[]> backup = backUpAndGoOn(ana, ben);
    ana.tampering = RestoreIsAMergeTest::underAnotherKey;
    ben.tampering = RestoreIsAMergeTest::underAnotherKey;
    cluster.restore(STORY, backup, true);

    ana.laptop.online();
    ben.catchUp();
    ana.catchUp();
    ana.typeAfter("guilty.", " Ten years.");

    assertThat(saved().text()).isEqualTo("Verdict: not guilty. Ten years.");
    assertThat(ana.story.whyNotSaving()).isEmpty();
  }

  private static Request underAnotherKey(Request request) {
    return request instanceof Request.ShowReceipts(int id, boolean more, var receipts)
        ? new Request.ShowReceipts(
            id,
            more,
            receipts.stream()
                .map(it -> new Receipt(it.issuer(), it.author(), it.count(), ~it.tag()))
                .toList())
        : request;
  }

  @Test
  void aNodeKeepsNoReceiptsOnceItHasCheckedThem() {
    Journalist cleo = arrive("cleo");
    List<byte[]> backup = backUpAndGoOn(arrive("ana"), arrive("ben"));
    cleo.laptop.offline();
    cluster.restore(STORY, backup, true);

    cleo.catchUp();
    cluster.pass(1_000);

    assertThat(cleo.story.isLive()).isTrue();
    assertThat(cluster.servers).allMatch(it -> it.node.quotas().get(Limit.KEPT_BYTES).used() == 0);
  }

  @Test
  void aCopyIsNotCalledLiveIfAnAuthorHasPutOtherWordsUnderItsIds() {
    Journalist cleo = arrive("cleo");
    Journalist mallory = arrive("mallory");
    mallory.typeAfter("", "guilty");
    cleo.laptop.offline();
    mallory.tampering =
        request ->
            switch (request) {
              case Request.ShowReceipts _ -> new Request.Ping(0);
              case Request.Offer(int id, _, byte[] batch) ->
                  new Request.Offer(id, true, forged(batch));
              default -> request;
            };
    cluster.restore(STORY, List.of(), true);
    cluster.millisUntil(() -> saved().text().equals("Xuilty"));

    cleo.laptop.online();
    cluster.pass(2_000);

    assertThat(cleo.story.isLive()).isFalse();
    assertThat(cleo.story.whyNotSaving()).get().asString().contains("other edits in place of");
  }

  @Test
  void aStoryOfManyPagesAndAHugePasteComesBackFromOneWhoDownloadedIt() {
    Journalist ana = arrive("ana");
    Journalist ben = arrive("ben");
    for (int turn = 0; turn < 20; turn++) {
      Journalist typist = turn % 2 == 0 ? ana : ben;
      for (int key = 0; key < 1_000; key++) {
        typist.story.insert(cluster.random.nextInt(typist.story.replica().length() + 1), "k");
      }
      typist.story.insert(0, turn == 10 ? "paste ".repeat(100_000) : "word ");
      typist.catchUp();
    }
    Journalist cleo = arrive("cleo");
    Stream.of(ana, ben, cleo).forEach(it -> it.laptop.offline());
    cluster.pass(1_000);
    cleo.cutPower();
    String before = saved().text();
    cluster.restore(STORY, List.of(), true);

    cleo.catchUp();

    assertThat(saved().text().equals(before)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReaderBringsBackWhatOnlyAnEditorHadRoomFor(boolean throughAHome) {
    cluster = new UncheckedCluster(6, HEAP_BYTES);
    cluster.limits = Map.of(Limit.BYTES_PER_STORY, 1_000_000L);
    cluster.roles.put("cleo", UserRole.READER);
    cluster.restore(STORY, List.of(), true);
    var server =
        cluster.servers.stream().filter(it -> it.isHomeOf(STORY) == throughAHome).findFirst();
    UncheckedCluster.Laptop cleo = cluster.laptop("cleo", server.orElseThrow(), true);
    cleo.open(STORY);
    Journalist editor = arrive("eva");
    while (editor.story.whyNotSaving().isEmpty()) {
      editor.typeAfter("", "word ".repeat(2_000));
    }
    editor.laptop.offline();
    cluster.pass(1_000);
    int length = saved().length();

    cluster.restore(STORY, List.of(), true);
    cluster.pass(20_000);

    assertThat(saved().length()).isEqualTo(length).isGreaterThan(500_000);
    assertThat(cleo.refusals).isEmpty();
  }

  /// Near a limit, a node takes only a few new authors at a time, and refuses the rest for now.
  @Test
  void aReturnThatIsOftenRefusedDoesNotSlowDownWhileItGetsOn() {
    cluster.limits = Map.of(Limit.AUTHORS_PER_STORY, 32L);
    cluster.restore(STORY, List.of(), true);
    Journalist cleo = arrive("cleo");
    List<Journalist> runs = Stream.generate(() -> arrive("robot")).limit(28).toList();
    runs.forEach(it -> it.laptop.offline());
    for (Journalist run : runs) {
      run.typeAfter("", "x");
      run.catchUp();
      run.laptop.offline();
    }
    cluster.millisUntil(() -> cleo.screen().length() == runs.size());

    cluster.restore(STORY, List.of(), true);
    cluster.pass(40_000);

    assertThat(saved().text()).hasSize(runs.size());
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("restores", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whateverIsRestoredNothingIsLostDoubledSwappedUndeletedOrForged(int seed) {
    cluster = new UncheckedCluster(seed % 2 == 0 ? 3 : 6, HEAP_BYTES, seed);
    SeededRandom random = cluster.random.fork();
    var oracle = new ScreenOracle();
    List<Journalist> all = Stream.of("ana", "ana", "ben", "cleo").map(this::arrive).toList();
    arrive("mallory").tampering = forging(random::nextBoolean);
    var backups = new ArrayList<List<byte[]>>(List.of(List.of()));

    for (int turn = 0; turn < 100; turn++) {
      Journalist who = random.pick(all);
      switch (random.nextInt(24)) {
        case 0 -> backups.add(cluster.savedBatches(STORY));
        case 1 -> cluster.restore(STORY, random.pick(backups), true);
        case 2 -> {
          all.forEach(it -> it.laptop.offline());
          cluster.restore(STORY, random.pick(backups), true);
          who.catchUp();
        }
        case 3 -> {
          // A laptop is promised to keep only what is this old.
          cluster.pass(250);
          who.cutPower();
        }
        case 4 -> {
          Journalist script = arrive("robot");
          script.typeAfter("", oracle.newLetters(3));
          script.laptop.offline();
        }
        case 5 -> cluster.restart(random.pick(cluster.servers));
        case 6, 7 -> who.laptop.offline();
        case 8, 9, 10, 11, 12 -> who.laptop.online();
        default -> edit(who, random, oracle);
      }
      oracle.onShown(who.screen());
      cluster.pass(random.scaled(1, 400));
    }

    checkOnceAllAgree(all, oracle);
  }

  /// Nobody can return a colleague's edits, so two laptops may have to take turns.
  @ParameterizedTest
  @MethodSource("seeds")
  void norIsItWithoutTheOldKeysOnceEveryAuthorIsBack(int seed) {
    cluster = new UncheckedCluster(3, HEAP_BYTES, seed);
    SeededRandom random = cluster.random.fork();
    var oracle = new ScreenOracle();
    List<Journalist> all = Stream.of("ana", "ana", "ben", "cleo").map(this::arrive).toList();
    var backups = new ArrayList<List<byte[]>>(List.of(List.of()));

    for (int turn = 0; turn < 60; turn++) {
      Journalist who = random.pick(all);
      switch (random.nextInt(16)) {
        case 0 -> backups.add(cluster.savedBatches(STORY));
        case 1 -> cluster.restore(STORY, random.pick(backups), random.oneIn(3));
        case 2, 3 -> who.laptop.offline();
        case 4, 5, 6 -> who.laptop.online();
        default -> edit(who, random, oracle);
      }
      oracle.onShown(who.screen());
      cluster.pass(random.scaled(1, 400));
    }

    all.forEach(it -> it.laptop.online());
    checkOnceAllAgree(all, oracle);
  }

  private void checkOnceAllAgree(List<Journalist> all, ScreenOracle oracle) {
    all.forEach(it -> oracle.onKept(it.screen()));
    all.forEach(Journalist::catchUp);
    cluster.millisUntil(() -> all.stream().map(Journalist::screen).distinct().count() == 1);
    oracle.check(all.getFirst().screen());
    oracle.check(saved().text());
  }

  private static void edit(Journalist who, SeededRandom random, ScreenOracle oracle) {
    String screen = who.screen();
    int at = random.nextInt(screen.length() + 1);
    int count = random.scaled(1, 5);
    if (random.oneIn(4) && at + count <= screen.length()) {
      oracle.onDeleted(screen.substring(at, at + count));
      who.story.delete(at, at + count);
    } else {
      who.story.insert(at, oracle.newLetters(count));
    }
    // An edit is fsynced with all that was on its screen.
    oracle.onKept(who.screen());
  }

  private static UnaryOperator<Request> forging(BooleanSupplier isDue) {
    return request ->
        request instanceof Request.Return(int id, byte[] batch) && isDue.getAsBoolean()
            ? new Request.Return(id, forged(batch))
            : request;
  }

  /// The same edits, but each insert begins with an X.
  private static byte[] forged(byte[] batch) {
    return Batch.encode(
        Batch.decode(batch, Integer.MAX_VALUE).stream()
            .map(edit ->
                edit instanceof Edit.Insert it
                    ? new Edit.Insert(
                        it.author(),
                        it.number(),
                        it.stamp(),
                        it.parent(),
                        it.root(),
                        it.side(),
                        "X" + it.text().substring(1))
                    : edit)
            .toList());
  }

  /// Returns a backup, after which the two build on each other's words and then go offline.
  private List<byte[]> backUpAndGoOn(Journalist ana, Journalist ben) {
    ana.typeAfter("", "Verdict: .");
    List<byte[]> backup = cluster.savedBatches(STORY);
    ben.typeAfter("Verdict: ", "surely ");
    ana.typeAfter("surely ", "guilty");
    ana.delete("surely ");
    ben.typeAfter("Verdict: ", "not ");
    ana.laptop.offline();
    ben.laptop.offline();
    return backup;
  }

  private Journalist arrive(String user) {
    return new Journalist(cluster, user, STORY);
  }

  private Replica saved() {
    return Replica.load(cluster.savedBatches(STORY));
  }
}
