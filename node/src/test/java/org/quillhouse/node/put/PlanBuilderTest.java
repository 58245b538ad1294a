package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.FrozenStory;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Section;

/// Compares a plan with the same changes typed on a copy of the story.
class PlanBuilderTest {
  private static final Author ROBOT = new Author("robot", 7);

  @Test
  void aPlanIsOneTransactionThatDoesWhatTypingItsSplicesWould() {
    for (int seed = 0; seed < 3_000; seed++) {
      var random = new Random(seed * 0x9E3779B97F4A7C15L);
      Section section = random.nextBoolean() ? Section.BODY : Section.HEADLINE;
      Replica story = typed(random);
      Replica copy = Replica.load(List.of(story.snapshot()));
      var splices = new ArrayList<Splice>();
      for (int end = story.length(section); splices.isEmpty() || random.nextInt(5) > 0; ) {
        int to = Math.max(0, end - random.nextInt(4));
        end = Math.max(0, to - random.nextInt(4));
        String inserted = end == to || random.nextBoolean() ? "<😀" + splices.size() : "";
        splices.add(new Splice(end, to - end, inserted));
      }

      List<Edit> plan =
          new PlanBuilder(story, section, ROBOT, new PutMemory("", _ -> {})).build(splices, 0);
      var frozen = new FrozenStory(story.history().frozen(), _ -> {});
      String before = story.text(section);

      for (Splice it : splices) {
        if (it.deleted() > 0) {
          copy.delete(ROBOT, section, it.at(), it.at() + it.deleted(), 0);
        }
        if (!it.inserted().isEmpty()) {
          copy.insert(ROBOT, section, it.at(), it.inserted(), 0);
        }
      }
      plan.forEach(story::apply);
      story.checkInvariants();
      assertThat(story.text(section)).as("seed %d", seed).isEqualTo(copy.text(section));
      assertThat(Math.max(1, plan.getFirst().transactionSteps())).isEqualTo(plan.getLast().end());
      // The story has grown since it was frozen.
      assertThat(frozen.text(section)).as("seed %d", seed).isEqualTo(before);
      assertThat(
              new PlanBuilder(frozen, section, ROBOT, new PutMemory("", _ -> {})).build(splices, 0))
          .as("seed %d", seed)
          .isEqualTo(plan);
    }
  }

  @Test
  void aLongRunIsDeletedByOneEdit() {
    var story = new Replica();
    story.insert(new Author("ana", 1), 0, "x".repeat(20_000), 0);

    assertThat(
            new PlanBuilder(story, Section.BODY, ROBOT, new PutMemory("", _ -> {}))
                .build(List.of(new Splice(0, 20_000, "")), 0))
        .hasSize(1);
  }

  /// Or a mending would take the delete of one double for a delete of the word.
  @Test
  void aDeleteInABusyStoryNamesEveryAuthorWhoMayHaveADouble() {
    var story = new Replica();
    var copier = new Author("ana", 2);
    story.insert(new Author("ana", 1), 0, " not", 0);
    story.apply(new Edit.Annotation(copier, 0, null, false, "remade "));
    story.insert(copier, 4, " not", 0);
    for (int typist = 0; typist < 20; typist++) {
      story.apply(new Replica().insert(new Author("stringer", typist), 0, ".", 0));
    }
    var splices = List.of(new Splice(20, 0, "!"), new Splice(0, 4, ""));

    List<Edit> plan =
        new PlanBuilder(story, Section.BODY, ROBOT, new PutMemory("", _ -> {})).build(splices, 0);

    assertThat(plan.stream().map(Edit::stamp).filter(Objects::nonNull).map(CausalStamp::saw))
        .anyMatch(saw -> saw.contains(new Id(copier, 4)));
    plan.forEach(story::apply);
    assertThat(story.text().replace(".", "")).isEqualTo(" not!");
  }

  @Test
  void aDeleteOfTheWordsOfAUserWithManyAuthorsStillNamesTheLatestEdit() {
    var story = new Replica();
    for (int nonce = 1; nonce <= 20; nonce++) {
      story.insert(new Author("ana", nonce), story.length(), "guilty ", 0);
    }
    story.apply(new Edit.Annotation(new Author("ana", 21), 0, null, false, "remade "));
    var ben = new Author("ben", 1);
    story.insert(ben, 0, "not ", 0);

    List<Edit> plan =
        new PlanBuilder(story, Section.BODY, ROBOT, new PutMemory("", _ -> {}))
            .build(List.of(new Splice(4, 6, "")), 0);

    assertThat(plan.getFirst().stamp())
        .extracting(CausalStamp::saw)
        .isEqualTo(List.of(new Id(ben, 3)));
  }

  /// From a stamp that has room left, the review concludes that the script never had other words.
  @Test
  void aPutAmongManyTypistsNamesThemAllOrFillsItsStamp() {
    for (int typists : new int[] {6, 15, 16, 17, 40}) {
      var story = new Replica();
      for (int nonce = 1; nonce <= typists; nonce++) {
        story.apply(new Replica().insert(new Author("ben", nonce), 0, "not ", 0));
      }

      assertThat(namedByAPut(story)).hasSize(Math.min(typists, CausalStamp.MAX_SAW));
    }
  }

  @Test
  void aPutNamesAKeyThatWasTypedAfterAColleagueHadNamedItsBurst() {
    var story = new Replica();
    var ben = new Author("ben", 1);
    var bens = new Replica();
    story.apply(bens.insert(ben, 0, "1", 0));
    story.insert(new Author("ana", 1), 0, "Dead: ", 0);
    for (int nonce = 1; nonce <= 5; nonce++) {
      story.apply(new Replica().insert(new Author("dan", nonce), 0, ".", 0));
    }
    story.apply(bens.insert(ben, 1, "2", 0));

    assertThat(namedByAPut(story)).contains(new Id(ben, 1));
  }

  private static List<Id> namedByAPut(Replica story) {
    List<Edit> plan =
        new PlanBuilder(story, Section.BODY, ROBOT, new PutMemory("", _ -> {}))
            .build(List.of(new Splice(0, 0, "!")), 0);
    return Objects.requireNonNull(plan.getFirst().stamp()).saw();
  }

  private static Replica typed(Random random) {
    var story = new Replica();
    for (int edits = 1 + random.nextInt(30); edits > 0; edits--) {
      var author = new Author("ana", random.nextInt(3));
      Section section = random.nextBoolean() ? Section.BODY : Section.HEADLINE;
      int at = random.nextInt(story.length(section) + 1);
      if (at < story.length(section) && random.nextInt(3) == 0) {
        story.delete(author, section, at, at + 1, 0);
      } else {
        story.insert(author, section, at, "a" + edits, 0);
      }
    }
    return story;
  }
}
