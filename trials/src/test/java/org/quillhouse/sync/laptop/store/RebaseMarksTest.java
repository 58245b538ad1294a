package org.quillhouse.sync.laptop.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.trials.KnownBug;

/// Promise 27 for a Java laptop that was cloned with its memory.
class RebaseMarksTest {
  @Test
  @KnownBug("a claim that the edit had not seen Cleo's")
  void anEditThatIsMadeAgainStillClashesWithOneThatItHadNotSeen() {
    var ana = new Author("ana", 1);
    var clone = new Replica();
    var cleos = new Replica();
    cleos.apply(clone.insert(new Author("desk", 1), 0, "He said he would go.", 0));
    clone.insert(ana, "He said he would".length(), " not", 0);
    clone.apply(cleos.insert(new Author("cleo", 1), "He ".length(), "never ", 0));

    List<Edit> remade = new Rebase(clone, Map.of(ana, 0)).redoAs(new Author("ana", 2), 0);

    assertThat(remade)
        .as("a claim that the edit had not seen Cleo's")
        .anyMatch(edit -> edit instanceof Edit.Annotation claim && claim.body().contains("cleo"));
  }
}
