package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Section;
import org.quillhouse.trials.KnownBug;

/// The review marks a sentence needlessly if a PUT's stamp does not build on the words in it.
class CrowdedPutStampTest {
  @Test
  void aPutNamesTheWordsBesideIt() {
    var story = new Replica();
    var ben = new Author("ben", 1);
    story.insert(ben, 0, "not ", 0);
    for (int nonce = 1; nonce <= 20; nonce++) {
      story.apply(new Replica().insert(new Author("dan", nonce), 0, "Result.\n".repeat(60), 0));
    }
    var splice = new Splice(story.text().indexOf("not ") + 2, 0, "!");

    List<Edit> plan =
        new PlanBuilder(story, Section.BODY, new Author("robot", 1), new PutMemory("", _ -> {}))
            .build(List.of(splice), 0);

    assertThat(Objects.requireNonNull(plan.getFirst().stamp()).saw())
        .as("the word beside the change")
        .contains(new Id(ben, 3));
  }

  @Test
  void eachOfItsChangesNamesWhoeverTypedOrDeletedBesideIt() {
    var story = new Replica();
    story.insert(new Author("ana", 1), 0, "The ward is not in.\n".repeat(2_000), 0);
    var changes = new ArrayList<Edit>();
    var splices = new ArrayList<Splice>();
    for (int ward = 39; ward >= 0; ward--) {
      var laptop = Replica.load(List.of(story.snapshot()));
      var stringer = new Author("stringer", ward);
      int at = 1_000 * ward + 12;
      changes.add(
          ward % 2 == 0
              ? laptop.insert(stringer, at, "yet ", 0)
              : laptop.delete(stringer, at, at + 4, 0).getFirst());
      splices.add(new Splice(1_000 * ward + 4, 0, "!"));
    }
    changes.forEach(story::apply);

    List<Edit> plan =
        new PlanBuilder(story, Section.BODY, new Author("robot", 1), new PutMemory("", _ -> {}))
            .build(splices, 0);

    var named = new HashSet<Id>();
    for (int i = 0; i < plan.size(); i++) {
      CausalStamp stamp = plan.get(i).stamp();
      if (stamp != null) {
        // From a stamp with room left, the review concludes that other words were never seen.
        assertThat(stamp.saw()).hasSize(CausalStamp.MAX_SAW);
        named.addAll(stamp.saw());
      }
      assertThat(named).contains(new Id(changes.get(i).author(), 3));
    }
    plan.forEach(story::apply);
    story.checkInvariants();
  }

  @Test
  @KnownBug("the word beside the last change")
  void soDoesAPutOfThousandsOfChanges() {
    var story = new Replica();
    var ben = new Author("ben", 1);
    story.insert(new Author("ana", 1), 0, "Result.\n".repeat(3_000), 0);
    Replica draft = Replica.load(List.of(story.snapshot()));
    story.insert(ben, 0, "not ", 0);
    for (int nonce = 1; nonce <= 20; nonce++) {
      var laptop = Replica.load(List.of(draft.snapshot()));
      story.apply(laptop.insert(new Author("dan", nonce), 23_000, "In.\n", 0));
    }
    var splices = new ArrayList<Splice>();
    for (int at = 20_002; at > 0; at -= 10) {
      splices.add(new Splice(at, 0, "!"));
    }

    List<Edit> plan =
        new PlanBuilder(story, Section.BODY, new Author("robot", 1), new PutMemory("", _ -> {}))
            .build(splices, 0);

    assertThat(
            plan.stream()
                .map(Edit::stamp)
                .filter(Objects::nonNull)
                .flatMap(stamp -> stamp.saw().stream()))
        .as("the word beside the last change")
        .contains(new Id(ben, 3));
  }

  @Test
  void soDoesAChangeAtTheStartOfTheHeadline() {
    var story = new Replica();
    var ben = new Author("ben", 1);
    story.insert(ben, Section.HEADLINE, 0, "not ", 0);
    for (int nonce = 1; nonce <= 20; nonce++) {
      story.apply(new Replica().insert(new Author("dan", nonce), 0, "Result.\n", 0));
    }

    List<Edit> plan =
        new PlanBuilder(story, Section.HEADLINE, new Author("robot", 1), new PutMemory("", _ -> {}))
            .build(List.of(new Splice(0, 0, "!")), 0);

    assertThat(Objects.requireNonNull(plan.getFirst().stamp()).saw()).contains(new Id(ben, 3));
  }
}
