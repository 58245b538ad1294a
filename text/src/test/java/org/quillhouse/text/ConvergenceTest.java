package org.quillhouse.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.edit.ApplyResult;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.Version;

/// Random histories, checked against the naive [NaiveText].
class ConvergenceTest {
  @Test
  void anyArrivalOrderGivesTheSameText() {
    Seeds.forEach(400, random -> checkEveryDelivery(random, 1 + random.nextInt(400)));
  }

  @Test
  void anyArrivalOrderGivesTheSameTextInStoriesThatNeedSeveralLevelsOfBranches() {
    Seeds.forEach(4, random -> checkEveryDelivery(random, 30_000));
  }

  @Test
  void typingMakesTheEditsThatTheRulesCallFor() {
    Seeds.forEach(
        200,
        random -> {
          ReplicaGroup group = ReplicaGroup.withText("");
          var people =
              IntStream.rangeClosed(0, random.nextInt(6))
                  .mapToObj(i -> group.person("p" + i))
                  .toList();
          for (int step = 0; step < 150; step++) {
            ReplicaGroup.Person person = people.get(random.nextInt(people.size()));
            person.clock += random.nextInt(3);
            if (random.nextInt(4) == 0) {
              person.receive(people.get(random.nextInt(people.size())));
            }
            editAndCompare(random, person);
          }
          assertThat(group.agreedText())
              .isEqualTo(NaiveText.of(ReplicaGroup.everything(people.getFirst().replica)).text());
        });
  }

  @Test
  void typingAndDeletingEitherWayWithoutLookingGivesWhatWasMeant() {
    Seeds.forEach(
        300,
        random -> {
          var replica = new Replica();
          NaiveText model = NaiveText.of(List.of());
          var meant = new StringBuilder();
          for (int key = 0, caret = 0; key < 300; key++) {
            var author = new Author("ana", random.nextInt(20) == 0 ? 1 : 0);
            caret = random.nextInt(8) == 0 ? random.nextInt(meant.length() + 1) : caret;
            int count = 1 + random.nextInt(3);
            if (random.nextInt(3) == 0 && count <= caret) {
              caret -= count;
              replica.delete(author, caret, caret + count, 0).forEach(model::apply);
              meant.delete(caret, caret + count);
            } else if (random.nextInt(5) == 0 && caret + count <= meant.length()) {
              replica.delete(author, caret, caret + count, 0).forEach(model::apply);
              meant.delete(caret, caret + count);
            } else {
              String text = Integer.toString(1000 + key).substring(4 - count);
              Edit.Insert made = replica.insert(author, caret, text, 0);
              assertThat(made.parent()).isEqualTo(model.insert(author, caret, text).parent());
              model.apply(made);
              meant.insert(caret, text);
              caret += count;
            }
          }
          assertThat(replica.text()).isEqualTo(meant.toString());
        });
  }

  @Test
  void earlierVersionsReadAsTheyDidAndCaretsKeepTheirCharacter() {
    Seeds.forEach(
        200,
        random -> {
          var replica = new Replica();
          NaiveText model = NaiveText.of(List.of());
          var texts = new LinkedHashMap<Version, String>();
          var carets = new ArrayList<Id>();
          for (Edit edit : HostileHistory.recut(random, HostileHistory.generate(random, 150))) {
            replica.apply(edit);
            model.apply(edit);
            if (random.nextInt(15) == 0 && replica.length() > 0) {
              texts.put(replica.history().version(), model.text());
              carets.add(replica.idAt(random.nextInt(replica.length())));
            }
          }
          TextSnapshot last = TextSnapshot.of(replica.history());
          texts.forEach((version, text) ->
              assertThat(last.at(version).map(TextSnapshot::text)).contains(text));
          carets.forEach(id ->
              assertThat(replica.positionOf(new Caret(id))).isEqualTo(model.positionAfter(id)));
        });
  }

  @Test
  void anEditorThatFollowsTheChangesShowsTheText() {
    Seeds.forEach(
        300,
        random -> {
          var replica = new Replica();
          var shown = new ArrayList<Integer>();
          for (Edit edit : HostileHistory.generate(random, 300)) {
            replica.apply(
                edit,
                (at, deleted, inserted) -> {
                  shown.subList(at, at + deleted).clear();
                  shown.addAll(at, inserted.codePoints().boxed().toList());
                });
          }
          assertThat(shown).isEqualTo(replica.text().codePoints().boxed().toList());
        });
  }

  private static void checkEveryDelivery(Random random, int count) {
    List<Edit> edits = HostileHistory.generate(random, count);
    var jumbled = new ArrayList<>(HostileHistory.recut(random, edits));
    jumbled.addAll(HostileHistory.recut(random, edits));
    Collections.shuffle(jumbled, random);
    NaiveText model = NaiveText.of(edits);
    Replica first = deliver(edits, random, 0);
    for (Replica replica :
        List.of(
            first,
            deliver(edits, random, 1),
            deliver(edits.reversed(), random, 1),
            deliver(jumbled, random, 1),
            deliver(jumbled, random, 1 + random.nextInt(200)),
            deliver(HostileHistory.recut(random, edits), random, 1 + random.nextInt(200)),
            Replica.load(List.of(first.snapshot())))) {
      replica.checkInvariants();
      assertThat(ids(replica.idsBetween(0, replica.length()))).isEqualTo(model.ids());
      for (Section section : Section.values()) {
        assertThat(replica.text(section)).isEqualTo(model.text(section));
      }
      assertThat(replica.history().version()).isEqualTo(Version.EMPTY.with(edits));
      assertThat(replica.history().fields()).isEqualTo(first.history().fields());
      assertThat(replica.history().fieldChanges()).isEqualTo(first.history().fieldChanges());
      assertThat(signOffsIn(replica.history().lacking(Version.EMPTY, Integer.MAX_VALUE)))
          .isEqualTo(signOffsIn(edits));
    }
  }

  private static Set<Edit> signOffsIn(List<Edit> edits) {
    return edits.stream().filter(Edit.SignOff.class::isInstance).collect(Collectors.toSet());
  }

  /// Reads the text after one edit in `readOneIn`, or never for 0, which decides how it is ordered.
  private static Replica deliver(List<Edit> edits, Random random, int readOneIn) {
    var replica = new Replica();
    var holdBack = new HoldBack(new ByteBudget(Long.MAX_VALUE));
    Function<Edit, ApplyResult> apply =
        edit -> {
          if (readOneIn > 0 && random.nextInt(readOneIn) == 0) {
            assertThat(replica.length()).isNotNegative();
          }
          return replica.apply(edit);
        };
    for (Edit edit : edits) {
      if (apply.apply(edit) instanceof ApplyResult.Missing missing) {
        holdBack.hold(edit, missing.id());
      } else {
        HoldBackTest.release(holdBack, edit, apply);
      }
    }
    assertThat(holdBack.heldBytes()).isZero();
    return replica;
  }

  private static void editAndCompare(Random random, ReplicaGroup.Person person) {
    NaiveText model = NaiveText.of(ReplicaGroup.everything(person.replica));
    var expected = new StringBuilder(model.text());
    int length = person.replica.length();
    int at = List.of(0, length, random.nextInt(length + 1)).get(random.nextInt(3));
    int offset = expected.offsetByCodePoints(0, at);
    if (at < length && random.nextInt(3) == 0) {
      int to = Math.min(length, at + 1 + random.nextInt(5));
      int end = expected.offsetByCodePoints(0, to);
      assertThat(person.replica.text(at, to)).isEqualTo(expected.substring(offset, end));
      var targets = person.delete(at, to).stream().map(edit -> ((Edit.Delete) edit).target());
      assertThat(ids(targets.toList())).isEqualTo(model.ids().subList(at, to));
      expected.delete(offset, end);
    } else {
      String text = HostileHistory.text(random, 1 + random.nextInt(3));
      Edit.Insert byTheRules = model.insert(person.author, at, text);
      Edit.Insert made = person.type(at, text);
      assertThat(made.parent()).isEqualTo(byTheRules.parent());
      assertThat(made.side()).isEqualTo(byTheRules.side());
      expected.insert(offset, text);
    }
    assertThat(person.replica.text()).isEqualTo(expected.toString());
  }

  private static List<Id> ids(List<IdRange> ranges) {
    return ranges.stream()
        .flatMap(range ->
            IntStream.range(range.from(), range.to()).mapToObj(n -> new Id(range.author(), n)))
        .toList();
  }
}
