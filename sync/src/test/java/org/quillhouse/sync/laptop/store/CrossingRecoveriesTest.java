package org.quillhouse.sync.laptop.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.history.Version;

/// Promise 24, when laptops recover without seeing each other's notes. The twin of
/// `recovery-fuzz.test.ts`. For a long run, give `-Dcrossings=20000`.
class CrossingRecoveriesTest {
  private static final List<String> USERS = List.of("ana", "ben", "cleo", "ana", "ben");

  /// Each letter is different, so one that is lost, doubled, moved or back from the dead shows.
  private static final class Desk {
    final List<Replica> laptops = new ArrayList<>();
    final Set<String> deleted = new HashSet<>();
    private final Set<String> thinned = new HashSet<>();
    Replica cluster = new Replica();
    private int letters;
    private int era;

    Desk() {
      restore();
      USERS.forEach(_ -> laptops.add(pull(new Replica(), cluster)));
    }

    void restore() {
      cluster = new Replica();
      cluster.insert(new Author("robot", 1), 0, "[.]", 0);
      era++;
    }

    void edit(int who, int at, boolean deletes) {
      Replica laptop = laptops.get(who);
      var author = new Author(USERS.get(who), 10L * era + who);
      String text = laptop.text();
      int from = at % (text.length() + 1);
      if (!deletes) {
        laptop.insert(author, from, Character.toString(0x4e00 + letters++), 0);
      } else if (from < text.length()
          && text.indexOf(text.charAt(from)) == text.lastIndexOf(text.charAt(from))) {
        // Whoever deletes a double does not mean the letter to go.
        laptop.delete(author, from, from + 1, 0);
        deleted.add(text.substring(from, from + 1));
      }
    }

    /// Only one person does so for each letter. Two could take both between them.
    void deleteADouble(int who, Random random) {
      Replica laptop = pull(laptops.get(who), cluster);
      String text = laptop.text();
      for (String letter : lettersOf(text)) {
        if (text.indexOf(letter) != text.lastIndexOf(letter) && thinned.add(letter)) {
          int at = random.nextBoolean() ? text.indexOf(letter) : text.lastIndexOf(letter);
          laptop.delete(new Author(USERS.get(who), 10L * era + who), at, at + 1, 0);
          return;
        }
      }
    }

    /// More people than a stamp can name type a letter each, unaware of each other.
    List<String> crowd() {
      var typed = new ArrayList<String>();
      for (int typist = 0; typist < 20; typist++) {
        var laptop = new Replica();
        typed.add(Character.toString(0x4e00 + letters++));
        laptop.insert(new Author("stringer" + typist, letters), 0, typed.getLast(), 0);
        pull(cluster, laptop);
      }
      return typed;
    }

    /// Ben's and Ana's lost words come back in the other order.
    void swap(String bens, String anas) {
      cluster.insert(new Author("script", 1), 1, "?", 0);
      cluster.insert(new Author("ben", 1), 2, bens, 0);
      cluster.insert(new Author("ana", 1), 2 + bens.length(), anas, 0);
      List.of(0, 1).forEach(who -> pull(laptops.get(who), cluster));
      restore();
      List.of(0, 1).forEach(who -> look(who, false));
      List.of(0, 1).forEach(this::send);
      assertThat(cluster.text()).isEqualTo("[" + anas + bens + ".]");
    }

    String mend() {
      for (int who : List.of(0, 1, 0, 1)) {
        look(who, false);
        send(who);
      }
      return cluster.text();
    }

    /// The laptop catches up, and recovers or mends. What it makes is not yet sent.
    void look(int who, boolean hasOffered) {
      String user = USERS.get(who);
      Replica laptop = pull(laptops.get(who), cluster);
      var lacked = new HashMap<>(laptop.history().version().counts());
      lacked.entrySet().removeIf(it -> it.getValue() <= cluster.history().count(it.getKey()));
      lacked.replaceAll((author, _) -> cluster.history().count(author));
      if (!new Remakes(laptop.history()).speakOf(lacked, laptop.history())) {
        lacked.keySet().removeIf(author -> author.user().equals(user));
        if (!lacked.isEmpty() && !hasOffered) {
          // It waits for colleagues first, and meanwhile sends what it can.
          send(who);
          look(who, true);
          return;
        }
      }
      var recovery = new Recovery(laptop, new Withdrawal(editsOf(laptop), lacked), user);
      var shown = new StringBuilder(laptop.text());
      recovery
          .changes()
          .forEach(it -> shown.replace(it.at(), it.at() + it.deleted(), it.inserted()));
      assertThat(shown).hasToString(recovery.replica().text());
      laptops.set(who, recovery.replica());
      // An author whose steps may have been withdrawn is not used again.
      era++;
    }

    void send(int who) {
      editsOf(laptops.get(who)).stream()
          .filter(edit -> edit.author().user().equals(USERS.get(who)))
          .forEach(cluster::apply);
    }

    /// Every laptop returns. For three rounds, some act at the same moment.
    String settle(Random random) {
      var all = new ArrayList<>(IntStream.range(0, USERS.size()).boxed().toList());
      Collections.shuffle(all, random);
      int together = 1 + random.nextInt(all.size());
      for (long round = 0, steps = -1; steps != cluster.history().steps(); round++) {
        assertThat(round).as("rounds of mending").isLessThan(20);
        steps = cluster.history().steps();
        int size = round < 3 ? together : 1;
        for (int from = 0; from < all.size(); from += size) {
          List<Integer> group = all.subList(from, Math.min(all.size(), from + size));
          group.forEach(who -> look(who, false));
          group.forEach(this::send);
        }
      }
      return cluster.text();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void howeverRecoveriesCrossEachLetterIsThereOnceAndInOrder(boolean restoresAgain) {
    var failures = new ArrayList<String>();
    for (int seed = 0; seed < Integer.getInteger("crossings", 300); seed++) {
      var random = new Random(seed * 0x9e3779b97f4a7c15L);
      var desk = new Desk();
      boolean takesTurns = random.nextBoolean();
      for (int acts = random.nextInt(30); acts > 0; acts--) {
        int who = random.nextInt(USERS.size());
        if (takesTurns || random.nextInt(4) > 0) {
          pull(desk.laptops.get(who), desk.cluster);
        }
        desk.edit(who, random.nextInt(1_000), random.nextInt(5) == 0);
        desk.send(who);
      }
      var expected = new ArrayList<>(lettersOf(desk.cluster.text()));
      desk.restore();
      // Letters that were typed unaware of each other may end in either order. A restore that comes
      // before a crossing is mended can still misplace some: see the README's known issues.
      boolean keepsOrder = takesTurns;
      for (int events = random.nextInt(restoresAgain ? 20 : 30); events > 0; events--) {
        int who = random.nextInt(USERS.size());
        switch (random.nextInt(restoresAgain ? 8 : 6)) {
          case 0, 1, 2 -> desk.look(who, false);
          case 3, 4 -> desk.send(who);
          case 5 -> desk.edit(who, random.nextInt(1_000), true);
          case 6 -> {
            desk.settle(random);
            desk.restore();
          }
          default -> {
            desk.restore();
            keepsOrder = false;
          }
        }
      }

      var text = new ArrayList<>(lettersOf(desk.settle(random)));

      expected.removeAll(desk.deleted);
      if (!keepsOrder) {
        Collections.sort(text);
        Collections.sort(expected);
      }
      if (!text.equals(expected)) {
        failures.add(
            "seed %d: %s, not %s"
                .formatted(seed, String.join("", text), String.join("", expected)));
      }
    }
    assertThat(failures).isEmpty();
  }

  /// A laptop shows doubles from when it has caught up until it has recovered or mended.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whoeverDeletesADoubleByHandLosesNoLetter(boolean isBusy) {
    var failures = new ArrayList<String>();
    for (int seed = 0; seed < Integer.getInteger("crossings", 300); seed++) {
      var random = new Random(seed * 0x9e3779b97f4a7c15L);
      var desk = new Desk();
      for (int acts = random.nextInt(12); acts > 0; acts--) {
        int who = random.nextInt(USERS.size());
        pull(desk.laptops.get(who), desk.cluster);
        desk.edit(who, random.nextInt(1_000), false);
        desk.send(who);
      }
      var expected = new ArrayList<>(lettersOf(desk.cluster.text()));
      desk.restore();
      for (int events = 40; events > 0; events--) {
        int who = random.nextInt(USERS.size());
        if (isBusy && events % 12 == 0) {
          expected.addAll(desk.crowd());
        }
        switch (random.nextInt(8)) {
          case 0, 1, 2 -> desk.look(who, false);
          case 3, 4 -> desk.send(who);
          case 5 -> desk.edit(who, random.nextInt(1_000), true);
          default -> desk.deleteADouble(who, random);
        }
      }

      var text = new ArrayList<>(lettersOf(desk.settle(random)));

      expected.removeAll(desk.deleted);
      Collections.sort(text);
      Collections.sort(expected);
      if (!text.equals(expected)) {
        failures.add("seed %d: %s, not %s".formatted(seed, text, expected));
      }
    }
    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "x, 7, ' as charged', '[ not guilty as charged.]'",
    "'', 6, less, '[ not guiltless.]'"
  })
  void whatWasTypedOnACopyStaysWithIt(String slip, int at, String typed, String text) {
    var desk = new Desk();
    var cleo = new Author("cleo", 1);
    desk.swap(" not", " guilty");
    if (!slip.isEmpty()) {
      desk.cluster.insert(cleo, 1 + at, slip, 0);
    }
    desk.cluster.delete(cleo, 1 + at, 2 + at, 0);
    desk.cluster.insert(cleo, 1 + at, typed, 0);

    assertThat(desk.mend()).isEqualTo(text);
  }

  @Test
  void noWordIsMovedIntoTheMiddleOfAnother() {
    var desk = new Desk();
    desk.swap("not ", "guilty ");
    desk.cluster.delete(new Author("cleo", 1), 1, 2, 0);
    desk.cluster.insert(new Author("cleo", 1), 1, "G", 0);

    assertThat(desk.mend()).isEqualTo("[not Guilty .]");
  }

  @Test
  void aLaptopThatHadOnlyTheEarlierWordsDoesNotSpoilTheOrder() {
    var desk = new Desk();
    for (int[] act : new int[][] {{1, 1}, {3, 2}, {1, 2}, {1, 2}}) {
      pull(desk.laptops.get(act[0]), desk.cluster);
      desk.edit(act[0], act[1], false);
      desk.send(act[0]);
    }
    String whole = desk.cluster.text();
    desk.restore();

    List.of(3, 1).forEach(who -> desk.look(who, false));
    List.of(1, 3).forEach(desk::send);

    assertThat(desk.mend()).isEqualTo(whole);
  }

  @Test
  void twoLaptopsOfOneUserThatDoTheSameMakeTheSameEdits() {
    var desk = new Desk();
    desk.edit(1, 0, false);
    pull(desk.laptops.get(0), desk.laptops.get(1));
    desk.edit(0, 1, false);
    pull(desk.laptops.get(3), desk.laptops.get(0));

    List.of(0, 3).forEach(who -> desk.look(who, false));
    List.of(0, 3).forEach(desk::send);

    assertThat(desk.cluster.text()).isEqualTo("丁[.]");
  }

  @Test
  void aFalseNoteDoesNotMoveWordsThatAreMadeAgain() {
    var desk = new Desk();
    var eve = new Author("eve", 1);
    desk.edit(0, 1, false);
    desk.cluster.insert(eve, 3, "!", 0);
    var lie =
        new Remakes.Note(eve, new IdRange(new Author("ana", 10), 0, 1), Remakes.Fate.PRECEDED);
    desk.cluster.apply(
        new Edit.Annotation(eve, 1, null, false, Remakes.spell(List.of(lie)).getFirst()));

    desk.look(0, false);

    assertThat(desk.laptops.getFirst().text()).isEqualTo("[一.]!");
  }

  @Test
  void aDoubleThatIsDeletedInABusyStoryDoesNotTakeTheWord() {
    Replica cluster = recovered("ana", lost("ana", " not"));
    pull(cluster, recoveredOtherwise(" not"));
    for (int typist = 0; typist < 20; typist++) {
      var laptop = new Replica();
      laptop.insert(new Author("stringer" + typist, 1), 0, ".", 0);
      pull(cluster, laptop);
    }
    int at = cluster.text().indexOf(" not");

    cluster.delete(new Author("cleo", 1), at, at + 4, 0);

    assertThat(mendedByAna(cluster).replace(".", "")).isEqualTo(" not");
  }

  @Test
  void aDeleteOfADoubleThatGoesOnFromTheLastDoesNotTakeTheWord() {
    var cleo = new Author("cleo", 1);
    Replica cluster = recovered("ana", lost("ana", "xn"));
    cluster.delete(cleo, 0, 1, 0);
    int at = pull(cluster, recoveredOtherwise("xn")).text().startsWith("n") ? 0 : 2;

    cluster.delete(cleo, at, at + 1, 0);

    assertThat(mendedByAna(cluster)).isEqualTo("n");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDoubleStaysIfItsWriterHasHadMoreAuthorsThanAStampCanName(boolean isFirst) {
    Replica cluster = pull(recovered("ana", lost("ana", " not")), recoveredOtherwise(" not"));
    for (int nonce = 2; nonce < 40; nonce++) {
      var laptop = new Replica();
      laptop.apply(new Edit.Annotation(new Author("ana", nonce), 0, null, false, "remade "));
      laptop.insert(new Author("ana", nonce), 0, ".", 0);
      pull(cluster, laptop);
    }
    int at = isFirst ? cluster.text().indexOf(" not") : cluster.text().lastIndexOf(" not");

    cluster.delete(new Author("cleo", 1), at, at + 4, 0);

    assertThat(mendedByAna(cluster)).contains(" not");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aColleaguesFalseCopyDoesNotDeleteOtherWords(boolean comesFirst) {
    Replica anas = lost("eve", " not");
    anas.delete(new Author("ana", 1), 8, 12, 0);
    var eve = new Author("eve", 2);
    var eves = new Replica();
    eves.insert(eve, 0, "Four", 0);
    var lie = new Remakes.Note(eve, new IdRange(new Author("eve", 1), 0, 4), Remakes.Fate.COPIED);
    eves.apply(new Edit.Annotation(eve, 4, null, false, Remakes.spell(List.of(lie)).getFirst()));

    Replica cluster = pull(recovered("ana", comesFirst ? pull(anas, eves) : anas), eves);

    assertThat(mendedByAna(cluster)).isEqualTo("Four");
  }

  /// What is lost follows a script's word, so no laptop can send it as it is.
  private static Replica lost(String user, String text) {
    var old = new Replica();
    old.insert(new Author("robot", 1), 0, "Verdict:", 0);
    old.insert(new Author(user, 1), old.length(), text, 0);
    return old;
  }

  private static Replica recovered(String user, Replica laptop) {
    var lost = new Withdrawal(editsOf(laptop), Map.of(new Author("robot", 1), 0));
    return new Recovery(laptop, lost, user).replica();
  }

  /// By a laptop of Ana's that had more, so its copy is another.
  private static Replica recoveredOtherwise(String text) {
    Replica old = lost("ana", text);
    old.insert(new Author("ben", 1), 0, "Tally.", 0);
    return recovered("ana", old);
  }

  private static String mendedByAna(Replica cluster) {
    return new Recovery(cluster, new Withdrawal(List.of(), Map.of()), "ana").replica().text();
  }

  private static List<String> lettersOf(String text) {
    return text.chars().mapToObj(Character::toString).toList();
  }

  private static List<Edit> editsOf(Replica replica) {
    return replica.history().lacking(Version.EMPTY, Integer.MAX_VALUE);
  }

  private static Replica pull(Replica into, Replica from) {
    editsOf(from).forEach(into::apply);
    return into;
  }
}
