package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.Embargoes;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.access.AccessLevel;
import org.quillhouse.sync.node.access.AccessList;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.env.Authenticator;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.text.Replica;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.history.History;
import org.quillhouse.trials.KnownBug;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;
import org.quillhouse.trials.simulator.world.SimHost;
import org.quillhouse.trials.simulator.world.SimNetwork;

/// Once a removal is acknowledged, that user is sent no later edit (promise 31, R20).
/// `RestrictedStoryTest` has real nodes.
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
  @CsvSource({"ana,true", "ana,false", "ben,true", "rui,true"})
  void wordsWrittenUnderAListThatTheBackupLacksComeBackOnlyIntoARestrictedStory(
      String returner, boolean hasKeys) {
    cluster.roles.put("rui", UserRole.READER);
    var laptops = new TreeMap<String, Laptop>();
    Stream.of("ana", "ben", "rui")
        .forEach(it -> laptops.put(it, cluster.laptop(it, cluster.servers.getFirst(), true)));
    laptops.values().forEach(it -> it.open(STORY));
    OpenStory ana = laptops.firstEntry().getValue().open(STORY);
    ana.insert(0, "Sources say");
    cluster.pass(1_000);
    List<byte[]> backup = cluster.savedBatches(STORY);
    assertThat(restrictTo("ana", "ben", "rui")).isTrue();
    ana.insert(0, "§");
    cluster.pass(1_000);
    laptops.values().forEach(it -> it.machine.offline());
    cluster.restore(STORY, backup, hasKeys);
    cluster.pass(3_000);
    List<Replica> outsiders = watchOnEveryNode("mallory");

    Objects.requireNonNull(laptops.get(returner)).machine.online();
    cluster.pass(10_000);

    assertThat(TextSnapshot.of(History.of(cluster.savedBatches(STORY))).text())
        .isEqualTo("§Sources say");
    assertThat(outsiders).allMatch(it -> it.text().equals("Sources say"));
    StoryAccess access = StoryAccess.in(STORY, History.of(cluster.savedBatches(STORY)));
    assertThat(access.isRestricted()).isTrue();
    assertThat(access.hasStandIns()).isEqualTo(!hasKeys);
    assertThat(access.levelOf(new Authenticator.Pass(returner, UserRole.EDITOR, 0)))
        .isEqualTo(AccessLevel.WRITE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ana", "rui"})
  void withoutReceiptKeysSomebodyWhomTheLostListLetReadCannotWrite(String first) {
    Laptop ana = laptopThatWrote("ana", "Sources say");
    Laptop rui = laptopThatWrote("rui", "");
    List<byte[]> backup = cluster.savedBatches(STORY);
    share(Map.of("ana", AccessLevel.MANAGE, "rui", AccessLevel.READ));
    ana.open(STORY).insert(0, "§");
    restore(backup, false, ana, rui);
    rui.open(STORY).insert(12, " not");

    connect(first.equals("ana") ? ana : rui);
    connect(first.equals("ana") ? rui : ana);

    assertThat(savedText()).isEqualTo("§Sources say");
    assertThat(savedLevelOf("rui")).isEqualTo(AccessLevel.READ);
    assertThat(savedLevelOf("ana")).isEqualTo(AccessLevel.WRITE);
  }

  @Test
  void norByMakingUpALaterList() {
    Laptop ana = laptopThatWrote("ana", "Sources say");
    Laptop rui = laptopThatWrote("rui", "");
    List<byte[]> backup = cluster.savedBatches(STORY);
    share(Map.of("ana", AccessLevel.MANAGE, "rui", AccessLevel.READ));
    var list = new AccessList(Map.of("rui", AccessLevel.WRITE), Map.of());
    AccessRecord madeUp = savedAccess().next(7, "ana", 0, List.of(list));
    restore(backup, false, ana, rui);
    rui.open(STORY).replica().apply(madeUp.asEdit());

    connect(ana);
    connect(rui);

    assertThat(savedLevelOf("rui")).isLessThan(AccessLevel.WRITE);
    assertThat(savedLevelOf("ana")).isEqualTo(AccessLevel.WRITE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ana", "ben"})
  void andARemovalCountsHoweverManyChangesWereLost(String first) {
    Laptop ben = laptopThatWrote("ben", "Sources say");
    Replica his = ben.open(STORY).replica();
    List<byte[]> backup = cluster.savedBatches(STORY);
    IntStream.range(0, 40).forEach(_ -> share(Map.of("ben", AccessLevel.WRITE)));
    ben.machine.offline();
    // An id that comes after most others, whether or not they are compared with their signs.
    shareThrough(
        cluster.servers.getFirst().node, Map.of("ana", AccessLevel.WRITE), () -> Long.MAX_VALUE);
    Laptop ana = laptopThatWrote("ana", "§");
    restore(backup, false, ana);

    connect(first.equals("ana") ? ana : ben);
    connect(first.equals("ana") ? ben : ana);

    assertThat(savedText()).isEqualTo("§Sources say");
    assertThat(his.text()).doesNotContain("§");
    assertThat(savedLevelOf("ben")).isEqualTo(AccessLevel.NONE);
  }

  @Test
  void oneWhoWasAddedAndRemovedSinceTheBackupReturnsHisWordsButReadsNoNewOnes() {
    laptopThatWrote("ana", "Sources say").machine.offline();
    share(Map.of("ana", AccessLevel.MANAGE, "carl", AccessLevel.WRITE));
    List<byte[]> backup = cluster.savedBatches(STORY);
    share(Map.of("ana", AccessLevel.MANAGE, "ben", AccessLevel.WRITE));
    Laptop ben = laptopThatWrote("ben", "Two ");
    Replica his = ben.open(STORY).replica();
    ben.machine.offline();
    share(Map.of("ana", AccessLevel.MANAGE));
    restore(backup, true);
    write("ana", "").insert(11, "§");
    cluster.pass(1_000);

    connect(ben);

    assertThat(his.text()).doesNotContain("§");
    assertThat(savedText()).isEqualTo("Two Sources say§");
    assertThat(Stream.of("ana", "ben", "carl").map(this::savedLevelOf))
        .containsExactly(AccessLevel.MANAGE, AccessLevel.NONE, AccessLevel.NONE);
  }

  @Test
  void aNewMemberReturnsAStoryThatWasOpenForAWhile() {
    laptopThatWrote("ana", "Sources say").machine.offline();
    share(Map.of("ana", AccessLevel.MANAGE, "mallory", AccessLevel.WRITE));
    List<byte[]> backup = cluster.savedBatches(STORY);
    share(Map.of());
    share(Map.of("ana", AccessLevel.MANAGE, "ben", AccessLevel.WRITE));
    Laptop ben = laptopThatWrote("ben", "§");
    restore(backup, true, ben);
    List<Replica> outsiders = watchOnEveryNode("mallory");

    connect(ben);

    assertThat(savedText()).isEqualTo("§Sources say");
    assertThat(outsiders).noneMatch(it -> it.text().contains("§"));
    assertThat(Stream.of("ben", "mallory").map(this::savedLevelOf))
        .containsExactly(AccessLevel.WRITE, AccessLevel.NONE);
  }

  @Test
  void aReaderDoesNotReturnHisLostGrantOnceTheStoryHasChanged() {
    laptopThatWrote("ana", "Sources say").machine.offline();
    share(Map.of("ana", AccessLevel.MANAGE, "ben", AccessLevel.READ));

    restoreAndReturnByBen(Map.of("ben", AccessLevel.MANAGE, "otto", AccessLevel.READ));

    assertThat(Stream.of("ben", "otto").map(this::savedLevelOf))
        .containsExactly(AccessLevel.READ, AccessLevel.NONE);
  }

  @Test
  void butHeDoesIfItHasNot() {
    laptopThatWrote("ana", "Sources say").machine.offline();
    share(Map.of("ana", AccessLevel.MANAGE, "ben", AccessLevel.READ));
    List<byte[]> backup = cluster.savedBatches(STORY);
    share(Map.of("ana", AccessLevel.MANAGE, "ben", AccessLevel.WRITE));
    Laptop ben = laptopThatWrote("ben", "");
    restore(backup, true, ben);

    connect(ben);

    assertThat(savedLevelOf("ben"))
        .as("what the promoted reader may do")
        .isEqualTo(AccessLevel.WRITE);
  }

  @Test
  void aReaderWhoCannotProveHisLostListStillReads() {
    laptopThatWrote("ana", "Sources say").machine.offline();
    share(Map.of("ana", AccessLevel.MANAGE, "ben", AccessLevel.READ));
    List<byte[]> backup = cluster.savedBatches(STORY);
    share(Map.of("ana", AccessLevel.WRITE, "ben", AccessLevel.READ));
    Laptop ben = laptopThatWrote("ben", "");
    Replica his = ben.open(STORY).replica();
    restore(backup, false, ben);

    connect(ben);
    laptopThatWrote("ana", "§");

    assertThat(his.text()).contains("§");
    assertThat(savedLevelOf("ana")).isEqualTo(AccessLevel.MANAGE);
  }

  @Test
  @KnownBug("what the new manager may do")
  void aHandoverComesBackThoughTheStoryHasChanged() {
    laptopThatWrote("ana", "Sources say").machine.offline();
    share(Map.of("ana", AccessLevel.MANAGE, "ben", AccessLevel.WRITE));

    restoreAndReturnByBen(Map.of("ana", AccessLevel.WRITE, "ben", AccessLevel.MANAGE));

    assertThat(savedLevelOf("ben")).as("what the new manager may do").isEqualTo(AccessLevel.MANAGE);
  }

  @Test
  @KnownBug("what the removed user reads")
  void oneWhoWasAddedAndRemovedStaysOutThoughHeComesFirst() {
    laptopThatWrote("ana", "Sources say").machine.offline();
    share(Map.of("ana", AccessLevel.MANAGE));
    List<byte[]> backup = cluster.savedBatches(STORY);
    share(Map.of("ana", AccessLevel.MANAGE, "ben", AccessLevel.WRITE));
    Laptop ben = laptopThatWrote("ben", "Two ");
    Replica his = ben.open(STORY).replica();
    ben.machine.offline();
    share(Map.of("ana", AccessLevel.MANAGE));
    restore(backup, true);

    connect(ben);
    laptopThatWrote("ana", "§");

    assertThat(his.text()).as("what the removed user reads").doesNotContain("§");
  }

  @Test
  @KnownBug("what the demoted reader may do")
  void norIsAPromotionThatWasTakenBackReturned() {
    laptopThatWrote("ana", "Sources say").machine.offline();
    Map<String, AccessLevel> right = Map.of("ana", AccessLevel.MANAGE, "ben", AccessLevel.READ);
    share(right);
    List<byte[]> backup = cluster.savedBatches(STORY);
    share(Map.of("ana", AccessLevel.MANAGE, "ben", AccessLevel.MANAGE));
    Laptop ben = laptopThatWrote("ben", "");
    ben.machine.offline();
    share(right);
    restore(backup, true);

    connect(ben);

    assertThat(savedLevelOf("ben"))
        .as("what the demoted reader may do")
        .isEqualTo(AccessLevel.READ);
  }

  @Test
  @KnownBug("what the removed user may do")
  void norDoesAColleagueWhoMissedTheRemovalBringHimBack() {
    laptopThatWrote("ana", "Sources say").machine.offline();
    Map<String, AccessLevel> right = Map.of("ana", AccessLevel.MANAGE, "ben", AccessLevel.WRITE);
    share(right);
    List<byte[]> backup = cluster.savedBatches(STORY);
    share(Map.of("ana", AccessLevel.MANAGE, "ben", AccessLevel.WRITE, "otto", AccessLevel.READ));
    Laptop ben = laptopThatWrote("ben", "");
    ben.machine.offline();
    share(right);
    restore(backup, true);
    laptopThatWrote("ana", "§");

    connect(ben);

    assertThat(savedLevelOf("otto")).as("what the removed user may do").isEqualTo(AccessLevel.NONE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ben", "otto"})
  @KnownBug("the text once his laptop is back")
  void withoutKeysANewWriterReturnsHisWords(String readerInTheBackup) {
    returnWithoutKeysByANewWriter(readerInTheBackup);

    assertThat(savedText()).as("the text once his laptop is back").contains("§");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ben", "otto"})
  void heDoesOnceHeIsAddedAgain(String readerInTheBackup) {
    Laptop ben = returnWithoutKeysByANewWriter(readerInTheBackup);
    ben.machine.offline();

    share(Map.of("ana", AccessLevel.MANAGE, "ben", AccessLevel.WRITE, "otto", AccessLevel.READ));
    connect(ben);

    assertThat(savedText()).contains("§");
    assertThat(Stream.of("ana", "ben", "otto").map(this::savedLevelOf))
        .containsExactly(AccessLevel.MANAGE, AccessLevel.WRITE, AccessLevel.NONE);
  }

  @Test
  void heIsToldThatALostListIsAwaited() {
    Laptop ben = returnWithoutKeysByANewWriter("ben");

    assertThat(ben.refusals)
        .contains("the desk was restored, and awaits a lost change to this story’s list")
        .noneMatch(it -> it.contains("(access)"));
  }

  private Laptop returnWithoutKeysByANewWriter(String readerInTheBackup) {
    laptopThatWrote("ana", "Sources say").machine.offline();
    share(Map.of("ana", AccessLevel.MANAGE, readerInTheBackup, AccessLevel.READ));
    List<byte[]> backup = cluster.savedBatches(STORY);
    share(Map.of("ana", AccessLevel.MANAGE, "ben", AccessLevel.WRITE));
    Laptop ben = laptopThatWrote("ben", "§");
    restore(backup, false, ben);
    connect(ben);
    return ben;
  }

  @Test
  void withoutKeysEachGetsTheLesserOfThePresentListAndTheLostOne() {
    laptopThatWrote("ana", "Sources say").machine.offline();
    var users = new TreeMap<>(Map.of("ana", AccessLevel.MANAGE, "rui", AccessLevel.READ));
    Stream.of("ben", "carl", "mallory").forEach(it -> users.put(it, AccessLevel.WRITE));
    share(users);
    List<byte[]> backup = cluster.savedBatches(STORY);
    users.remove("mallory");
    users.putAll(Map.of("ben", AccessLevel.MANAGE, "otto", AccessLevel.READ));
    share(users);
    Laptop[] laptops =
        Stream.of("ben", "rui", "ana").map(it -> laptopThatWrote(it, "")).toArray(Laptop[]::new);
    restore(backup, false, laptops);

    Stream.of(laptops).forEach(this::connect);

    assertThat(Stream.of("ana", "ben", "carl", "rui", "mallory", "otto").map(this::savedLevelOf))
        .map(AccessLevel::toString)
        .containsExactly("manage", "write", "write", "read", "none", "none");
    assertThat(AccessRecord.listsOf(savedAccess().standing()))
        .allMatch(it -> it.users().containsKey("carl"));
  }

  @Test
  void norDoesAnOutsiderOpenItAfterASecondRestore() {
    laptopThatWrote("ana", "Sources say").machine.offline();
    share(Map.of("ana", AccessLevel.MANAGE));
    restoreAndReturnByBen(Map.of("ana", AccessLevel.MANAGE, "ben", AccessLevel.READ));

    restoreAndReturnByBen(Map.of());

    assertThat(savedLevelOf("otto")).isEqualTo(AccessLevel.NONE);
  }

  /// Only his laptop has the lost list, and Ana writes before it is back.
  private void restoreAndReturnByBen(Map<String, AccessLevel> lost) {
    List<byte[]> backup = cluster.savedBatches(STORY);
    share(lost);
    Laptop ben = laptopThatWrote("ben", "");
    restore(backup, true, ben);
    laptopThatWrote("ana", "§").machine.offline();
    connect(ben);
    ben.machine.offline();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withoutKeysAListThatIsSetAgainOutlastsTheLaptopThatItAdmits(boolean wasOpened) {
    laptopThatWrote("ana", "Sources say").machine.offline();
    share(Map.of("ana", AccessLevel.WRITE));
    List<byte[]> backup = cluster.savedBatches(STORY);
    Map<String, AccessLevel> both = Map.of("ana", AccessLevel.WRITE, "ben", AccessLevel.WRITE);
    share(wasOpened ? Map.of() : both);
    Laptop ben = laptopThatWrote("ben", "");
    restore(backup, false, ben);
    share(both);

    connect(ben);

    assertThat(savedLevelOf("ana"))
        .as("what the admin's list lets Ana do")
        .isEqualTo(AccessLevel.WRITE);
  }

  @Test
  void aMadeUpListLocksNobodyOutOfARebuiltCluster() {
    Laptop mallory = laptopThatWrote("mallory", "Sources say");
    mallory.machine.offline();
    cluster.servers.forEach(it -> it.node.onRebuild());

    assertThat(levelOfAnaAfterAListMadeUpBy(mallory)).isEqualTo(AccessLevel.WRITE);
  }

  @Test
  @KnownBug("what a colleague may do")
  void norOutOfARestoredOne() {
    Laptop mallory = laptopThatWrote("mallory", "Sources say");
    restore(cluster.savedBatches(STORY), true, mallory);

    assertThat(levelOfAnaAfterAListMadeUpBy(mallory))
        .as("what a colleague may do")
        .isEqualTo(AccessLevel.WRITE);
  }

  private AccessLevel levelOfAnaAfterAListMadeUpBy(Laptop mallory) {
    var list = new AccessList(Map.of("mallory", AccessLevel.WRITE), Map.of());
    mallory.open(STORY).replica().apply(StoryAccess.OPEN.next(7, "ana", 0, List.of(list)).asEdit());
    connect(mallory);
    return savedLevelOf("ana");
  }

  @Test
  void soTheyDoIfAllDisksWentBackWithNoRestore() {
    Laptop laptop = cluster.laptop("ana", cluster.servers.getFirst(), true);
    OpenStory ana = laptop.open(STORY);
    ana.insert(0, "Sources say");
    cluster.pass(1_000);
    List<byte[]> copy = cluster.savedBatches(STORY);
    ana.insert(11, ".");
    cluster.pass(1_000);
    assertThat(restrictTo("ana")).isTrue();
    ana.insert(0, "§");
    cluster.pass(1_000);
    laptop.machine.offline();

    cluster.rollBack(STORY, copy);
    cluster.pass(3_000);
    List<Replica> outsiders = watchOnEveryNode("mallory");
    laptop.machine.online();
    cluster.pass(10_000);

    assertThat(TextSnapshot.of(History.of(cluster.savedBatches(STORY))).text())
        .isEqualTo("§Sources say.");
    assertThat(outsiders).noneMatch(it -> it.text().contains("§"));
  }

  @Test
  void aMadeUpListLocksNobodyOutOfAClusterThatHasLostNothing() {
    write("ana", "Sources say");
    Laptop mallory = cluster.laptop("mallory", cluster.servers.getFirst(), true);
    OpenStory hers = mallory.open(STORY);
    mallory.machine.offline();
    hers.replica().apply(StoryAccess.OPEN.next(7, "ana", 0, List.of()).asEdit());

    mallory.machine.online();
    cluster.pass(5_000);

    assertThat(StoryAccess.in(STORY, History.of(cluster.savedBatches(STORY))).standing()).isEmpty();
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

  private Laptop laptopThatWrote(String user, String text) {
    Laptop laptop = cluster.laptop(user, cluster.servers.getFirst(), true);
    OpenStory story = laptop.open(STORY);
    if (!text.isEmpty()) {
      story.insert(0, text);
    }
    cluster.pass(1_000);
    return laptop;
  }

  private void share(Map<String, AccessLevel> users) {
    assertThat(shareThrough(cluster.servers.getFirst().node, users)).isTrue();
    cluster.pass(1_000);
  }

  private void restore(List<byte[]> backup, boolean hasKeys, Laptop... toDisconnect) {
    cluster.pass(1_000);
    Stream.of(toDisconnect).forEach(it -> it.machine.offline());
    cluster.restore(STORY, backup, hasKeys);
    cluster.pass(3_000);
  }

  private void connect(Laptop laptop) {
    laptop.machine.online();
    cluster.pass(15_000);
  }

  private String savedText() {
    return TextSnapshot.of(History.of(cluster.savedBatches(STORY))).text();
  }

  private StoryAccess savedAccess() {
    return StoryAccess.in(STORY, History.of(cluster.savedBatches(STORY)));
  }

  private AccessLevel savedLevelOf(String user) {
    return savedAccess().levelOf(new Authenticator.Pass(user, UserRole.EDITOR, 0));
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
    return shareThrough(node, users, cluster.random::nextLong);
  }

  private boolean shareThrough(Node node, Map<String, AccessLevel> users, LongSupplier id) {
    List<AccessList> lists = users.isEmpty() ? List.of() : List.of(new AccessList(users, Map.of()));
    var answers = new ArrayList<Boolean>();
    node.reads()
        .readAccess(
            STORY,
            read -> {
              if (read instanceof ReadResult.Found<StoryAccess>(StoryAccess access)) {
                node.statements()
                    .add(
                        STORY, access.next(id.getAsLong(), "ana", 0, lists).asEdit(), answers::add);
              }
            });
    for (int millis = 0; answers.isEmpty() && millis < 5_000; millis++) {
      cluster.pass(1);
    }
    return answers.contains(true);
  }
}
