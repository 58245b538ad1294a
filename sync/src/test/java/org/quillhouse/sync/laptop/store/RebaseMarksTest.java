package org.quillhouse.sync.laptop.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// Promise 27 for a Java laptop that was cloned with its memory.
class RebaseMarksTest {
  @Test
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
    // `remade-edits.test.ts` shows that a browser marks the sentence for these very bytes.
    assertThat(((Edit.Annotation) remade.getFirst()).body())
        .isEqualTo(
            "{\"unseen\":[[\"cleo\",\"0000000000000001\",0,6]],\"more\":false,\"steps\":4,\"reason\":\"too-soon\"}");
  }
}
