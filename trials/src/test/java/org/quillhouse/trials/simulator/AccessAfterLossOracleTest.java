package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.quillhouse.sync.laptop.LaptopException;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.access.AccessLevel;
import org.quillhouse.sync.node.access.AccessList;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.text.Replica;
import org.quillhouse.trials.simulator.RestrictedScene.Loss;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;

/// Plays random lists, losses, liars and orders of arrival against one story, and judges what each
/// laptop is sent (R21). Every character is typed once, so it can be followed.
///
/// - A character reaches only those whom a list let in when it was typed, or whom a person has
///   named since. So `confirm` gives nobody anything.
/// - While a story whose backup had a list has had none set since the loss, nobody is sent
///   anything, and no copy is erased.
/// - Until a person sets a list, nobody has more than the backup's gave them.
/// - The last lost list that any laptop has brought binds everybody.
/// - A made-up list changes nobody's access by itself.
/// - No character that outlived a loss is lost, and each is saved again once all are let in.
///
/// `-Dloss.seeds=N` searches further, and `-Dloss.seed=N` replays one.
class AccessAfterLossOracleTest {
  private static final String STORY = "leak";
  private static final List<String> USERS = List.of("ana", "ben", "carl", "dora");

  private final Map<String, Member> members = new TreeMap<>();
  private final Map<Integer, Set<String>> mayRead = new HashMap<>();
  private final Map<Integer, String> typists = new HashMap<>();

  /// In order, until the first loss.
  private final Map<AccessRecord, Map<String, AccessLevel>> lists = new LinkedHashMap<>();

  private final List<String> story = new ArrayList<>();
  private RestrictedScene scene = new RestrictedScene(STORY, 0);
  private SplittableRandom random = new SplittableRandom(0);

  /// What outlived the last loss on a laptop or in the backup.
  private Set<Integer> survivors = Set.of();

  /// The backup's lists, from a loss until a person sets one.
  private List<AccessList> ceilings = List.of();

  private boolean awaitsAdmin;
  private boolean hasEveryKey = true;

  private final class Member {
    final String user;
    final Laptop laptop;
    @Nullable OpenStory open;
    Replica copy = new Replica();
    boolean isOnline;
    Set<Integer> seen = Set.of();

    Member(String user) {
      this.user = user;
      laptop = scene.laptop(user);
      reopen();
      setOnline(true);
    }

    /// Offline, a story opens at once.
    void reopen() {
      laptop.machine.offline();
      open = laptop.open(STORY);
      copy = open.replica();
      setOnline(isOnline);
    }

    void setOnline(boolean online) {
      isOnline = online;
      if (online) {
        laptop.machine.online();
      } else {
        laptop.machine.offline();
      }
    }

    boolean isErased() {
      try {
        return open == null || open.replica() == null;
      } catch (LaptopException _) {
        return true;
      }
    }

    Set<Integer> characters() {
      return isErased() ? Set.of() : charactersOf(copy.text());
    }
  }

  static IntStream seeds() {
    Integer only = Integer.getInteger("loss.seed");
    return only != null
        ? IntStream.of(only)
        : IntStream.range(0, Integer.getInteger("loss.seeds", 100));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nobodyReadsByAListFromBeforeALossAndNoWordIsLost(int seed) {
    random = new SplittableRandom(seed);
    scene = new RestrictedScene(STORY, seed);
    USERS.forEach(it -> members.put(it, new Member(it)));
    type(member("ana"));
    steps(4, this::ordinaryStep);
    for (int losses = 0, all = random.nextInt(1, 3); losses < all; losses++) {
      Map<String, List<byte[]>> backup = scene.backup();
      boolean hadAList = scene.access().isRestricted();
      List<AccessList> inBackup =
          scene.access().standing().stream().flatMap(it -> it.lists().stream()).toList();
      steps(10, this::ordinaryStep);
      ceilings = inBackup;
      lose(backup, hadAList, losses == 0);
    }
    letEverybodyIn();
  }

  private void steps(int most, Runnable step) {
    for (int left = random.nextInt(most + 1); left > 0; left--) {
      step.run();
      judge();
    }
  }

  private void ordinaryStep() {
    Member member = anyMember();
    switch (random.nextInt(5)) {
      case 0, 1 -> share(random.nextInt(6) == 0 ? Map.of() : anyList());
      case 2 -> {
        note(member.user + (member.isOnline ? " leaves" : " comes"));
        member.setOnline(!member.isOnline);
      }
      default -> type(member);
    }
  }

  private void lose(Map<String, List<byte[]>> backup, boolean hadAList, boolean isFirst) {
    Loss loss = Loss.values()[random.nextInt(3)];
    note(loss.toString());
    members.values().forEach(it -> it.setOnline(false));
    scene.lose(loss, backup);
    hasEveryKey &= loss != Loss.RESTORE_WITHOUT_KEYS;
    awaitsAdmin = hadAList;
    survivors = allCharacters();
    var lostList = new LastLostList(isFirst);
    steps(
        12,
        () -> {
          switch (random.nextInt(8)) {
            case 0, 1, 2 -> lostList.connect(anyMember());
            case 3, 4 -> {
              confirm();
              lostList.isKnown = true;
            }
            case 5 -> lie();
            case 6 -> type(anyMember());
            default -> {
              share(anyList());
              lostList.users = Map.of();
            }
          }
          lostList.check();
        });
  }

  /// The latest of the first loss's lost lists that a laptop has brought, until a person sets one.
  private final class LastLostList {
    private final List<AccessRecord> lost;
    private final Map<AccessRecord, Map<String, AccessLevel>> all = Map.copyOf(lists);
    private int latest = -1;
    Map<String, AccessLevel> users = Map.of();

    /// Whether it was proved, or an admin has confirmed since it came.
    boolean isKnown;

    LastLostList(boolean isOfFirstLoss) {
      StoryAccess access = scene.access();
      lost = lists.keySet().stream().filter(it -> isOfFirstLoss && access.lacks(it.id())).toList();
    }

    void connect(Member member) {
      note(member.user + " comes");
      for (int i = latest + 1; i < lost.size(); i++) {
        if (member.copy.history().count(lost.get(i).asEdit().author()) > 0) {
          latest = i;
          users = all.getOrDefault(lost.get(i), Map.of());
          isKnown = hasEveryKey;
        }
      }
      member.setOnline(true);
      scene.settle();
    }

    void check() {
      if (isKnown && !users.isEmpty()) {
        for (String user : USERS) {
          assertThat(scene.levelOf(user))
              .as("the level of %s after %s", user, story)
              .isLessThanOrEqualTo(users.getOrDefault(user, AccessLevel.NONE));
        }
      }
    }
  }

  private void share(Map<String, AccessLevel> users) {
    note("share " + users);
    ceilings = List.of();
    mayRead.values().forEach(it -> it.addAll(users.isEmpty() ? USERS : users.keySet()));
    awaitsAdmin = false;
    lists.put(scene.share(users), users);
  }

  private void confirm() {
    note("confirm");
    awaitsAdmin = false;
    scene.confirm();
  }

  private void type(Member member) {
    if (member.open != null
        && member.isOnline
        && scene.levelOf(member.user).includes(AccessLevel.WRITE)) {
      int character = 0x4e00 + typists.size();
      note(member.user + " types " + Character.toString(character));
      typists.put(character, member.user);
      Set<String> readers =
          USERS.stream()
              .filter(it -> scene.levelOf(it) != AccessLevel.NONE)
              .collect(Collectors.toCollection(HashSet::new));
      mayRead.put(character, readers);
      member.open.insert(0, Character.toString(character));
    }
  }

  private void lie() {
    note("a lie");
    List<AccessLevel> before = USERS.stream().map(scene::levelOf).toList();
    List<AccessRecord> real = List.copyOf(lists.keySet());
    long id =
        real.isEmpty() || random.nextBoolean()
            ? random.nextLong()
            : real.get(random.nextInt(real.size())).id();
    AccessRecord madeUp = scene.access().next(id, "ana", 0, RestrictedScene.listsOf(anyList()));
    Laptop liar = scene.laptopThatMadeUp("mallory", madeUp);
    scene.connect(liar);
    liar.machine.offline();
    assertThat(USERS.stream().map(scene::levelOf)).as("after %s", story).isEqualTo(before);
  }

  private void letEverybodyIn() {
    note("everybody comes");
    members.values().forEach(it -> it.setOnline(true));
    judge();
    confirm();
    judge();
    share(USERS.stream().collect(Collectors.toMap(it -> it, _ -> AccessLevel.WRITE)));
    judge();
    assertThat(scene.proposal()).as("what waits after %s", story).isEmpty();
    // Without keys only its typist can return a character, and the others may build on it.
    if (hasEveryKey
        || survivors.stream()
            .allMatch(it -> member(typists.getOrDefault(it, "")).characters().contains(it))) {
      assertThat(charactersOf(scene.text())).as("after %s", story).containsAll(survivors);
    }
  }

  private void judge() {
    scene.settle();
    members.values().forEach(this::judgeCopyOf);
    for (AccessList ceiling : ceilings) {
      assertThat(USERS)
          .as("who has no more than in the backup after %s", story)
          .allMatch(
              it -> ceiling.users().getOrDefault(it, AccessLevel.NONE).includes(scene.levelOf(it)));
    }
    List<Member> erased = members.values().stream().filter(Member::isErased).toList();
    for (Member member : erased) {
      assertThat(awaitsAdmin && !member.seen.isEmpty())
          .as("whether the copy of %s is erased after %s", member.user, story)
          .isFalse();
      member.reopen();
    }
    scene.cluster.pass(500);
    erased.forEach(this::judgeCopyOf);
    assertThat(allCharacters()).as("what is left after %s", story).containsAll(survivors);
  }

  private void judgeCopyOf(Member member) {
    Set<Integer> present = charactersOf(member.copy.text());
    assertThat(present)
        .filteredOn(it -> !member.seen.contains(it) && !member.user.equals(typists.get(it)))
        .as("what %s is sent after %s", member.user, story)
        .allMatch(it -> !awaitsAdmin && mayRead.getOrDefault(it, Set.of()).contains(member.user));
    member.seen = present;
  }

  private Set<Integer> allCharacters() {
    var all = new HashSet<>(charactersOf(scene.text()));
    members.values().forEach(it -> all.addAll(it.characters()));
    return all;
  }

  private Map<String, AccessLevel> anyList() {
    var users = new TreeMap<String, AccessLevel>();
    while (users.isEmpty()) {
      USERS.stream()
          .filter(_ -> random.nextInt(3) > 0)
          .forEach(it -> users.put(it, AccessLevel.values()[random.nextInt(1, 4)]));
    }
    return users;
  }

  private Member anyMember() {
    return member(USERS.get(random.nextInt(USERS.size())));
  }

  private Member member(String user) {
    return Objects.requireNonNull(members.get(user));
  }

  private void note(String step) {
    story.add(step);
  }

  private static Set<Integer> charactersOf(String text) {
    return text.codePoints().boxed().collect(Collectors.toSet());
  }
}
