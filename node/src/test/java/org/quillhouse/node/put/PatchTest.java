package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.History;

class PatchTest {
  private static final Author ANA = new Author("ana", 1);

  private MemoryTarget desk = new MemoryTarget();

  @Test
  void itDoesWhatALaptopAtThatVersionWould() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 2_000); seed++) {
      var random = new Random(seed * 0x9E3779B97F4A7C15L);
      desk = new MemoryTarget();
      List<Replica> typists = Stream.generate(Replica::new).limit(3).toList();
      type(typists, 1 + random.nextInt(30), random);
      Replica laptop = Replica.load(List.of(desk.story.snapshot()));
      String version = desk.version();
      type(typists, random.nextInt(10), random);
      List<Splice> changes = changesTo(laptop.length(), random);
      var deleted = new ArrayList<Id>();
      var robot = new Author("robot", 1);
      for (Splice it : changes) {
        for (int count = 0; count < it.deleted(); count++) {
          deleted.add(laptop.idAt(it.at()));
          laptop.delete(robot, it.at(), it.at() + 1, 0);
        }
        if (!it.inserted().isEmpty()) {
          laptop.insert(robot, it.at(), it.inserted(), 0);
        }
      }
      for (int at = 0; at < desk.story.length(); at++) {
        deleted.remove(desk.story.idAt(at));
      }
      String before = desk.story.text();
      merge(desk.story, laptop);
      Collections.shuffle(changes, random);

      int status = desk.statusOf(desk.patch("robot", version, changes.toArray(Splice[]::new)));

      assertThat(status).as("seed %d", seed).isEqualTo(deleted.isEmpty() ? 200 : 412);
      assertThat(desk.story.text())
          .as("seed %d", seed)
          .isEqualTo(deleted.isEmpty() ? laptop.text() : before);
      desk.story.checkInvariants();
    }
  }

  /// If they built on less, cards would open needlessly. If on more, a clash would have no card.
  @Test
  void itIsOneTransactionWhoseStampsBuildOnExactlyThatVersion() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed * 0x9E3779B97F4A7C15L);
      desk = new MemoryTarget();
      List<Replica> typists = Stream.generate(Replica::new).limit(1 + seed % 70).toList();
      type(typists, 150, random);
      Map<Author, Integer> seen = desk.story.history().version().counts();
      Patch patch = desk.patch("robot", desk.version(), new Splice(0, 0, "!"));
      type(typists, 50, random);

      List<Edit> plan = desk.planOf(patch);

      var builtOn = new HashMap<Author, Integer>();
      followStamps(plan, desk.read(), builtOn);
      assertThat(builtOn).as("seed %d", seed).isEqualTo(seen);
      assertThat(plan.getFirst().transactionSteps())
          .isEqualTo(plan.stream().mapToInt(Edit::length).sum());
    }
  }

  @Test
  void ofTwoUsersChangesToOneFigureOneWinsButAChangeElsewhereIsTaken() {
    desk.story.insert(ANA, 0, "Dead: 12. Hurt: 30.", 0);
    String version = desk.version();

    assertThat(patch("one", version, 6, 2, "13")).isEqualTo(200);
    assertThat(patch("two", version, 6, 2, "14")).isEqualTo(412);
    assertThat(patch("two", version, 16, 2, "31")).isEqualTo(200);
    assertThat(desk.story.text()).isEqualTo("Dead: 13. Hurt: 31.");
  }

  @Test
  void aRepeatLandsOnceAndAnAbandonedOneNotBesideItsSuccessor() {
    desk.story.insert(ANA, 0, "Dead: ", 0);
    String version = desk.version();

    assertThat(patch("robot", version, 6, 0, "14")).isEqualTo(200);
    assertThat(patch("robot", version, 6, 0, "14")).isEqualTo(200);
    assertThat(patch("robot", version, 6, 0, "13")).isEqualTo(412);
    assertThat(patch("robot", desk.version(), 8, 0, ".")).isEqualTo(200);
    assertThat(patch("robot", version, 6, 0, "14")).isEqualTo(412);
    assertThat(desk.story.text()).isEqualTo("Dead: 14.");
  }

  @Test
  void insertionsAtOnePositionKeepTheirOrderBeforeAReplacement() {
    desk.story.insert(ANA, 0, "[x]", 0);

    desk.statusOf(
        desk.patch(
            "robot",
            desk.version(),
            new Splice(1, 1, "c"),
            new Splice(1, 0, "a"),
            new Splice(1, 0, "b"),
            new Splice(2, 0, "d")));

    assertThat(desk.story.text()).isEqualTo("[abcd]");
  }

  @Test
  void oneThatChangesNothingShutsOutAnEarlierOneAndSeldomAddsToTheStory() {
    var toll = new MemoryTarget();
    toll.statusOf(toll.put("robot", "Dead: 12"));
    var change = new Splice(6, 2, "13");
    for (int repeats : List.of(1, 300)) {
      String seen = "";
      for (int i = 0; i < repeats; i++) {
        seen = toll.version();
        assertThat(toll.statusOf(toll.patch("robot", seen))).isEqualTo(200);
        assertThat(toll.statusOf(toll.patch("robot", seen))).isEqualTo(200);
      }
      assertThat(toll.statusOf(toll.patch("robot", seen, change))).isEqualTo(412);
      assertThat(toll.statusOf(toll.patch("robot", seen, change))).isEqualTo(412);
    }

    assertThat(toll.story.text()).isEqualTo("Dead: 12");
    assertThat(toll.openings()).as("the PUT, and two new ledgers").hasSize(3);
    assertThat(toll.statusOf(toll.patch("robot", toll.version(), change))).isEqualTo(200);
  }

  @Test
  void aLongRunIsDeletedByOneEdit() {
    desk.story.insert(ANA, 0, "x".repeat(20_000), 0);

    assertThat(desk.planOf(desk.patch("robot", desk.version(), new Splice(0, 20_000, ""))))
        .filteredOn(Edit.Delete.class::isInstance)
        .hasSize(1);
  }

  private int patch(String user, String version, int at, int deleted, String inserted) {
    return desk.statusOf(desk.patch(user, version, new Splice(at, deleted, inserted)));
  }

  /// From the end backwards. They may touch, but no two begin at one position.
  private static List<Splice> changesTo(int length, Random random) {
    var changes = new ArrayList<Splice>();
    int end = length;
    for (int at = length; at >= 0; at--) {
      if (random.nextInt(5) == 0) {
        int deleted = random.nextInt(Math.min(3, end - at) + 1);
        changes.add(
            new Splice(at, deleted, deleted == 0 || random.nextBoolean() ? "<😀" + at : ""));
        end = at;
      }
    }
    return changes;
  }

  /// Each edit is saved at once, but a typist only now and then sees the others'.
  private void type(List<Replica> typists, int edits, Random random) {
    for (int left = edits; left > 0; left--) {
      int who = random.nextInt(typists.size());
      Replica copy = typists.get(who);
      if (random.nextInt(typists.size() + 1) == 0) {
        merge(desk.story, copy);
      }
      // The robot's name sorts between these, so it wins some ties and loses some.
      var author = new Author(who % 2 == 0 ? "ana" : "zoe", who);
      Section section = random.nextInt(6) == 0 ? Section.HEADLINE : Section.BODY;
      int length = copy.length(section);
      int at = random.nextInt(3) == 0 ? length : random.nextInt(length + 1);
      if (at < length && random.nextInt(3) == 0) {
        copy.delete(author, section, at, at + 1, 0);
      } else {
        copy.insert(author, section, at, "a" + left, 0);
      }
      merge(copy, desk.story);
    }
  }

  private static void merge(Replica from, Replica into) {
    from.history().lacking(into.history().version(), Integer.MAX_VALUE).forEach(into::apply);
  }

  private static void followStamps(List<Edit> edits, History story, Map<Author, Integer> counts) {
    for (Edit edit : edits) {
      CausalStamp stamp = edit.stamp();
      for (Id seen : stamp == null ? List.<Id>of() : stamp.saw()) {
        int before = counts.getOrDefault(seen.author(), 0);
        if (before <= seen.number()) {
          counts.put(seen.author(), seen.number() + 1);
          followStamps(story.editsOf(seen.author(), before, seen.number() + 1), story, counts);
        }
      }
    }
  }
}
