package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.quillhouse.sync.node.access.AccessLevel.MANAGE;
import static org.quillhouse.sync.node.access.AccessLevel.NONE;
import static org.quillhouse.sync.node.access.AccessLevel.READ;
import static org.quillhouse.sync.node.access.AccessLevel.WRITE;
import static org.quillhouse.trials.simulator.RestrictedScene.listsOf;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.PrivateIds;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.laptop.LaptopException;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.access.AccessLevel;
import org.quillhouse.sync.node.access.AccessPolicy;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.access.ListProposal;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.trials.simulator.RestrictedScene.Loss;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;

/// Access from before a restore or a rebuild grants nothing (R21). `AccessAfterLossOracleTest` has
/// random histories, and `RestoredRestrictionTest` real nodes.
class AccessAfterLossTest {
  private static final String STORY = "leak";

  private RestrictedScene scene = new RestrictedScene(STORY, 1);

  @ParameterizedTest
  @EnumSource
  void aMemberReadsNothingUntilAnAdminConfirmsAndKeepsHerCopyMeanwhile(Loss loss) {
    Map<String, List<byte[]>> backup = backupWith(Map.of("ana", MANAGE, "ben", WRITE));
    Laptop ben = scene.laptopThatWrote("ben", "");
    OpenStory his = ben.open(STORY);
    scene.lose(loss, backup, ben);
    scene.cluster.roles.put("root", UserRole.ADMIN);
    scene.laptopThatWrote("root", "§");

    scene.connect(ben);
    assertThat(his.replica().text()).isEqualTo("Sources say");
    assertThat(ben.refusals).isNotEmpty().allMatch(it -> it.contains("`quillhouse confirm`"));
    his.insert(11, ".");
    scene.settle();
    assertThat(scene.text()).isEqualTo("§Sources say");

    assertThat(scene.confirm()).isTrue();
    assertThat(his.replica().text()).isEqualTo("§Sources say.").isEqualTo(scene.text());
    assertThat(levelsOf("ana", "ben", "otto")).containsExactly(MANAGE, WRITE, NONE);
    assertThat(scene.confirm()).as("whether anything waits a second time").isFalse();
  }

  /// Or he could count a colleague's keys, by trying each number.
  @Test
  void withNoLossARemovedUsersAnswerDoesNotDependOnTheStepsThatHeClaims() {
    Laptop guy = scene.laptopThatWrote("guy", "Sources say");
    OpenStory his = guy.open(STORY);
    guy.machine.offline();
    scene.share(Map.of("ana", MANAGE));
    his.replica().apply(new Replica().insert(new Author("ana", 1), 0, "A guess", 0));

    scene.connect(guy);

    assertThatThrownBy(his::replica).as("his erased copy").isInstanceOf(LaptopException.class);
  }

  @Test
  void anOutsiderIsNotToldThatAClosedStoryWaits() {
    scene.lose(Loss.RESTORE, backupWith(Map.of("ana", MANAGE)));
    Laptop otto = scene.laptop("otto");

    otto.machine.open(STORY, _ -> {}, _ -> {});
    scene.settle();

    assertThat(otto.refusals)
        .containsOnly("there is no such story, or this user has no access to it");
  }

  @Test
  void wordsThatWaitedForAnAdminGoOutThoughNobodyHasTheirStoryOpen() {
    Map<String, List<byte[]>> backup = backupWith(Map.of("ana", MANAGE, "ben", WRITE));
    Laptop ben = scene.laptopThatWrote("ben", "§");
    scene.lose(Loss.RESTORE_WITHOUT_KEYS, backup, ben);
    scene.connect(ben);
    ben.open(STORY).close();
    scene.settle();

    scene.confirm();

    assertThat(scene.text()).isEqualTo("§Sources say");
  }

  @Test
  void aRebuildClosesAStoryThatALaptopHasOpenOnTheSurvivingHome() {
    backupWith(Map.of("ana", MANAGE));
    Replica hers = scene.laptopThatWrote("ana", "").open(STORY).replica();
    scene.cluster.roles.put("root", UserRole.ADMIN);

    int shard = UncheckedCluster.SHARDS.of(STORY);
    scene.cluster.servers.forEach(it -> it.node.setLastRebuilds(Map.of(shard, 1L)));
    scene.laptopThatWrote("root", "§");

    assertThat(hers.text()).isEqualTo("Sources say");
  }

  @Test
  void aRebuildOfAnotherShardClosesNothing() {
    backupWith(Map.of("ana", MANAGE));

    int other = UncheckedCluster.SHARDS.of(STORY) ^ 1;
    scene.cluster.servers.forEach(it -> it.node.setLastRebuilds(Map.of(other, 1L)));

    assertThat(scene.levelOf("ana")).isEqualTo(MANAGE);
  }

  @ParameterizedTest
  @CsvSource({
    "ana,RESTORE",
    "ana,RESTORE_WITHOUT_KEYS",
    "ben,RESTORE",
    "rui,RESTORE",
    "rui,REBUILD"
  })
  void wordsWrittenUnderAListThatTheBackupLacksComeBackOnlyIntoARestrictedStory(
      String returner, Loss loss) {
    scene.cluster.roles.put("rui", UserRole.READER);
    scene.laptopThatWrote("ana", "Sources say").machine.offline();
    Map<String, List<byte[]>> backup = scene.backup();
    scene.share(Map.of("ana", WRITE, "ben", WRITE, "rui", WRITE));
    Laptop ana = scene.laptopThatWrote("ana", "§");
    Laptop laptop = returner.equals("ana") ? ana : scene.laptopThatWrote(returner, "");
    scene.lose(loss, backup, ana, laptop);
    Replica outsider = scene.laptop("mallory").open(STORY).replica();

    scene.connect(laptop);
    scene.confirm();

    assertThat(scene.text()).isEqualTo("§Sources say");
    assertThat(outsider.text()).isEqualTo("Sources say");
    assertThat(levelsOf(returner, "mallory")).containsExactly(WRITE, NONE);
  }

  @Test
  void provenWordsComeBackWhileTheStoryIsStillClosedAndOpenNoCard() {
    Map<String, List<byte[]>> backup = backupWith(Map.of("ana", MANAGE, "ben", READ));
    scene.share(Map.of("ana", MANAGE, "ben", WRITE));
    scene.laptopThatWrote("ana", "§").machine.offline();
    Laptop ben = scene.laptopThatWrote("ben", "");
    scene.lose(Loss.RESTORE, backup, ben);
    scene.confirm();
    scene.lose(Loss.RESTORE, scene.backup());

    scene.connect(ben);

    assertThat(scene.access().isClosed()).isTrue();
    assertThat(scene.text()).isEqualTo("§Sources say");
    assertThat(scene.authors()).as("the writer of a card").doesNotContain("ben");
  }

  @ParameterizedTest
  @EnumSource
  void oneWhoWasAddedAndRemovedSinceTheBackupStaysOutThoughHeComesFirst(Loss loss) {
    Map<String, List<byte[]>> backup = backupWith(Map.of("ana", MANAGE));
    scene.share(Map.of("ana", MANAGE, "ben", WRITE));
    Laptop ben = scene.laptopThatWrote("ben", "Two ");
    Replica his = ben.open(STORY).replica();
    ben.machine.offline();
    scene.share(Map.of("ana", MANAGE));
    scene.lose(loss, backup);

    scene.connect(ben);
    assertThat(scene.proposal().orElseThrow().lostGrants().users()).isEqualTo(Map.of("ben", WRITE));
    scene.confirm();
    scene.laptopThatWrote("ana", "§");

    assertThat(his.text()).isEqualTo("Two Sources say");
    assertThat(scene.text().contains("Two ")).isEqualTo(loss != Loss.RESTORE_WITHOUT_KEYS);
  }

  @ParameterizedTest
  @CsvSource({"RESTORE,true", "RESTORE,false", "RESTORE_WITHOUT_KEYS,true", "REBUILD,false"})
  void aColleagueWhoMissedARemovalAndADemotionUndoesNeither(Loss loss, boolean comesFirst) {
    Map<String, AccessLevel> right = Map.of("ana", MANAGE, "ben", WRITE);
    Map<String, List<byte[]>> backup = backupWith(right);
    scene.share(Map.of("ana", MANAGE, "ben", MANAGE, "otto", READ));
    Laptop ben = scene.laptopThatWrote("ben", "");
    ben.machine.offline();
    scene.share(right);
    scene.lose(loss, backup);

    if (!comesFirst) {
      scene.confirm();
    }
    scene.connect(ben);

    assertThat(scene.confirm()).as("whether an admin is needed").isEqualTo(comesFirst);
    assertThat(levelsOf("ana", "ben", "otto")).containsExactly(MANAGE, WRITE, NONE);
  }

  @Test
  void aLostHandoverIsShownToTheAdminThoughTheStoryHasChanged() {
    Map<String, List<byte[]>> backup = backupWith(Map.of("ana", MANAGE, "ben", WRITE));
    scene.share(Map.of("ana", WRITE, "ben", MANAGE));
    Laptop ben = scene.laptopThatWrote("ben", "");
    scene.lose(Loss.RESTORE, backup, ben);
    scene.confirm();
    scene.laptopThatWrote("ana", "§");

    scene.connect(ben);

    assertThat(levelsOf("ana", "ben")).as("once the demotion is proved").containsOnly(NONE);
    assertThat(scene.proposal().orElseThrow().lostGrants().users()).containsEntry("ben", MANAGE);
    scene.confirm();
    assertThat(levelsOf("ana", "ben")).containsOnly(WRITE);
  }

  @ParameterizedTest
  @CsvSource({"ana,RESTORE", "ben,RESTORE", "ana,RESTORE_WITHOUT_KEYS", "ben,RESTORE_WITHOUT_KEYS"})
  void aRemovalCountsHoweverManyChangesWereLostAndWhoeverComesFirst(String first, Loss loss) {
    Laptop ben = scene.laptopThatWrote("ben", "Sources say");
    Replica his = ben.open(STORY).replica();
    Map<String, List<byte[]>> backup = scene.backup();
    IntStream.range(0, 40).forEach(_ -> scene.share(Map.of("ana", WRITE, "ben", WRITE)));
    ben.machine.offline();
    scene.share(Map.of("ana", WRITE));
    Laptop ana = scene.laptopThatWrote("ana", "§");
    scene.lose(loss, backup, ana);

    for (Laptop laptop : first.equals("ana") ? List.of(ana, ben) : List.of(ben, ana)) {
      scene.connect(laptop);
      scene.confirm();
    }

    assertThat(scene.text()).isEqualTo("§Sources say");
    assertThat(his.text()).doesNotContain("§");
    assertThat(scene.levelOf("ben")).isEqualTo(NONE);
  }

  @ParameterizedTest
  @EnumSource
  void aStoryThatWasOpenedAfterTheBackupStaysRestricted(Loss loss) {
    Map<String, List<byte[]>> backup = backupWith(Map.of("ana", MANAGE));
    scene.share(Map.of());
    Laptop ben = scene.laptopThatWrote("ben", "");
    scene.lose(loss, backup, ben);

    scene.connect(ben);
    scene.confirm();

    assertThat(levelsOf("ana", "ben")).containsExactly(MANAGE, NONE);
  }

  @Test
  void aStoryThatWasOpenedBeforeTheBackupIsClosedUntilAnAdminConfirms() {
    backupWith(Map.of("ana", MANAGE));
    scene.share(Map.of());
    scene.lose(Loss.RESTORE, scene.backup());
    assertThat(scene.levelOf("otto")).isEqualTo(NONE);

    scene.confirm();

    assertThat(scene.access().isRestricted()).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void aPrivateStoryThatWasSharedAfterTheBackupGoesBackToItsOwner(Loss loss) {
    scene = new RestrictedScene("private-" + PrivateIds.ownerTagOf("ana") + "-tip", 1);
    Laptop ana = scene.laptopThatWrote("ana", "Sources say");
    Map<String, List<byte[]>> backup = scene.backup();
    scene.share(Map.of("ana", MANAGE, "ben", WRITE));
    scene.lose(loss, backup, ana);

    scene.connect(ana);
    scene.confirm();

    assertThat(levelsOf("ana", "ben")).containsExactly(MANAGE, NONE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ben", "otto"})
  void withoutKeysANewWriterIsShownToTheAdminAndReturnsHisWordsOnceHeIsAdded(String reader) {
    Map<String, List<byte[]>> backup = backupWith(Map.of("ana", MANAGE, reader, READ));
    Map<String, AccessLevel> lost = Map.of("ana", MANAGE, "ben", WRITE);
    scene.share(lost);
    Laptop ben = scene.laptopThatWrote("ben", "§");
    scene.lose(Loss.RESTORE_WITHOUT_KEYS, backup, ben);

    scene.connect(ben);
    assertThat(scene.proposal().orElseThrow().lostGrants().users()).containsEntry("ben", WRITE);
    scene.confirm();
    assertThat(scene.text()).isEqualTo("Sources say");
    scene.share(lost);

    assertThat(scene.text()).isEqualTo("§Sources say");
    assertThat(ben.open(STORY).whyNotSaving()).isEmpty();
    assertThat(scene.proposal()).isEmpty();
  }

  @Test
  void withoutKeysEachGetsTheLesserOfTheBackupsListAndTheLostOne() {
    Map<String, List<byte[]>> backup =
        backupWith(Map.of("ana", MANAGE, "ben", WRITE, "rui", WRITE, "mallory", WRITE));
    scene.share(Map.of("ana", MANAGE, "ben", MANAGE, "rui", READ, "otto", READ));
    Laptop rui = scene.laptopThatWrote("rui", "");
    scene.lose(Loss.RESTORE_WITHOUT_KEYS, backup, rui);
    rui.open(STORY).insert(11, " not");

    scene.connect(rui);
    scene.confirm();

    assertThat(scene.text()).isEqualTo("Sources say");
    assertThat(levelsOf("ana", "ben", "rui", "mallory", "otto"))
        .containsExactly(MANAGE, WRITE, READ, NONE, NONE);
  }

  @ParameterizedTest
  @EnumSource
  void aMadeUpListLocksNobodyOutAndAnAdminCanSetItAside(Loss loss) {
    scene.laptopThatWrote("ana", "Sources say");
    scene.lose(loss, scene.backup());

    scene.connect(scene.laptopThatMadeUp("mallory", madeUp(7, Map.of("mallory", MANAGE))));

    assertThat(scene.access().isRestricted()).isFalse();
    assertThat(scene.proposal().orElseThrow().lists()).isEqualTo(listsOf(Map.of("mallory", WRITE)));
    scene.confirm("mallory");
    assertThat(scene.access().isRestricted()).isFalse();
    assertThat(scene.proposal()).isEmpty();
  }

  @Test
  void aMadeUpListIsNotEvenNotedInAClusterThatHasLostNothing() {
    scene.laptopThatWrote("ana", "Sources say");

    scene.connect(scene.laptopThatMadeUp("mallory", madeUp(7, Map.of("mallory", MANAGE))));

    assertThat(scene.access().standing()).isEmpty();
    assertThat(scene.proposal()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void aFalseListUnderALostOnesIdDoesNotAnswerForIt(Loss loss) {
    Map<String, AccessLevel> both = Map.of("ana", MANAGE, "mallory", WRITE);
    Map<String, List<byte[]>> backup = backupWith(both);
    AccessRecord removal = scene.share(Map.of("ana", MANAGE));
    Laptop ana = scene.laptopThatWrote("ana", "§");
    scene.lose(loss, backup, ana);
    scene.connect(scene.laptopThatMadeUp("mallory", madeUp(removal.id(), both)));
    scene.confirm();
    Replica hers = scene.laptop("mallory").open(STORY).replica();

    scene.connect(ana);
    scene.confirm();

    assertThat(scene.text()).isEqualTo("§Sources say");
    assertThat(hers.text()).isEqualTo("Sources say");
  }

  @Test
  void aClaimThatWaitsForAnHourUsesUpNoneOfItsUsersWrites() {
    Map<String, List<byte[]>> backup = backupWith(Map.of("ana", MANAGE));
    scene.share(Map.of("ana", WRITE));
    Laptop ana = scene.laptopThatWrote("ana", "§");
    scene.cluster.limits = Map.of(Limit.WRITTEN_BYTES_PER_DAY, 20_000L);
    scene.lose(Loss.RESTORE_WITHOUT_KEYS, backup, ana);
    scene.connect(ana);

    scene.cluster.pass(3_600_000);
    scene.confirm();

    assertThat(scene.text()).isEqualTo("§Sources say");
  }

  @Test
  void aClosedStoryThatIsLoadedHasItsRecordsCopiedAgainSoThatConfirmFindsIt() {
    scene.lose(Loss.REBUILD, backupWith(Map.of("ana", MANAGE)));
    var copied = new ArrayList<Edit>();
    scene.cluster.servers.forEach(
        it -> it.node.savedChanges().listen((_, edits) -> copied.addAll(edits)));

    StoryAccess access = scene.access();

    assertThat(copied).contains(access.standing().getFirst().asEdit());
  }

  @ParameterizedTest
  @EnumSource
  void aCommentOnALostSuccessorNeverReachesAnOpenStory(Loss loss) {
    Map<String, List<byte[]>> backup = scene.backup();
    scene.cluster.roles.put(AccessPolicy.ARCHIVE_USER, UserRole.ADMIN);
    Laptop archive = scene.laptop(AccessPolicy.ARCHIVE_USER);
    Edit list = madeUp(7, Map.of("ana", MANAGE)).asCopy(AccessPolicy.ARCHIVE_USER);
    archive.open(STORY).take(List.of(list));
    scene.settle();
    Laptop ana = scene.laptopThatWrote("ana", "");
    scene.lose(loss, backup, ana, archive);
    ana.open(STORY)
        .take(List.of(new Edit.Annotation(new Author("ana", 1), 0, null, false, "Vera?")));
    Replica outsider = scene.laptop("mallory").open(STORY).replica();

    scene.connect(ana);
    scene.confirm();

    assertThat(outsider.history().authorsOf("ana")).isEmpty();
    assertThat(scene.authors().anyMatch("ana"::equals))
        .isEqualTo(loss != Loss.RESTORE_WITHOUT_KEYS);
  }

  @Test
  void aLaptopNamesItsLostListThoughTheStoryHasTooManyAuthorsToName() {
    Laptop ana = scene.laptopThatWrote("ana", "Sources say");
    Map<String, List<byte[]>> backup = scene.backup();
    scene.share(Map.of("ana", MANAGE));
    scene.lose(Loss.RESTORE_WITHOUT_KEYS, backup, ana);
    ana.open(STORY).insert(0, "§");
    for (int tab = 0; tab < 5_000; tab++) {
      var author = new Author("%0120d".formatted(tab), 1);
      ana.open(STORY).replica().apply(new Replica().insert(author, 0, "xx", 0));
    }

    scene.connect(ana);

    assertThat(scene.text()).doesNotContain("§");
  }

  @ParameterizedTest
  @EnumSource
  void aRemovalThatALaptopBringsIsNeverShownAsAGrantToGiveAgain(Loss loss) {
    Map<String, List<byte[]>> backup = backupWith(Map.of("ana", MANAGE, "mal", MANAGE));
    scene.share(Map.of("ana", MANAGE, "mal", MANAGE, "otto", READ));
    Laptop otto = scene.laptopThatWrote("otto", "");
    otto.machine.offline();
    scene.share(Map.of("ana", MANAGE, "ben", WRITE));
    Laptop ana = scene.laptopThatWrote("ana", "");
    scene.lose(loss, backup, ana);

    scene.connect(otto);
    scene.connect(ana);

    ListProposal proposal = scene.proposal().orElseThrow();
    assertThat(proposal.lostGrants().users()).isEqualTo(Map.of("ben", WRITE));
    assertThat(proposal.takenBack().users()).isEqualTo(Map.of("mal", MANAGE, "otto", READ));
  }

  @Test
  void aMemberWithNoCopyIsToldThatOpeningMayWorkLaterAndAnOutsiderIsNot() {
    scene.lose(Loss.RESTORE, backupWith(Map.of("ana", MANAGE)));
    var isRetryable = new HashMap<String, Boolean>();

    for (String user : List.of("ana", "otto")) {
      scene
          .laptop(user)
          .machine
          .open(STORY, _ -> {}, it -> isRetryable.put(user, it.isRetryable()));
    }
    scene.settle();

    assertThat(isRetryable).isEqualTo(Map.of("ana", true, "otto", false));
  }

  @Test
  void oneUserCanLeaveOnlyEightClaimsInAStory() {
    scene.lose(Loss.RESTORE, scene.backup());

    for (long id = 1; id <= 12; id++) {
      Laptop liar = scene.laptopThatMadeUp("mallory", madeUp(id << 32, Map.of("mallory", READ)));
      scene.connect(liar);
      liar.machine.offline();
    }

    assertThat(scene.proposal().orElseThrow().claims()).hasSize(8);
  }

  @Test
  void aListComesBackBeforeItsWordsThoughAllDisksWentBackUnnoticed() {
    Laptop ana = scene.laptopThatWrote("ana", "Sources say");
    List<byte[]> copy = scene.cluster.savedBatches(STORY);
    ana.open(STORY).insert(11, ".");
    scene.share(Map.of("ana", WRITE));
    ana.open(STORY).insert(0, "§");
    scene.settle();
    ana.machine.offline();
    scene.cluster.rollBack(STORY, copy);
    scene.settle();
    Replica outsider = scene.laptop("mallory").open(STORY).replica();

    scene.connect(ana);

    assertThat(scene.text()).isEqualTo("§Sources say.");
    assertThat(outsider.text()).doesNotContain("§");
  }

  private Map<String, List<byte[]>> backupWith(Map<String, AccessLevel> users) {
    scene.laptopThatWrote("ana", "Sources say").machine.offline();
    scene.share(users);
    return scene.backup();
  }

  private static AccessRecord madeUp(long id, Map<String, AccessLevel> users) {
    return StoryAccess.OPEN.next(id, "ana", 0, listsOf(users));
  }

  private Stream<AccessLevel> levelsOf(String... users) {
    return Stream.of(users).map(scene::levelOf);
  }
}
