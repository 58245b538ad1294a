package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Section;
import org.quillhouse.trials.KnownBug;

/// The review marks a sentence needlessly if a PUT's stamp does not build on the words in it.
class CrowdedPutStampTest {
  @Test
  @KnownBug("the word beside the change")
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
}
