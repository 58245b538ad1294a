package org.quillhouse.sync.laptop.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.history.History;

class RemakesTest {
  @Test
  void notesAreSpelledAsTheBrowserSpellsThemAndNobodyCanGiveUpAnotherUsersSteps() {
    var steps = new IdRange(new Author("ana", 1), 3, 303);
    var note = new Remakes.Note(new Author("ana", 2), steps, Remakes.Fate.GIVEN_UP);
    String body = Remakes.spell(List.of(note)).getFirst();
    var history = new History();
    for (String text : List.of(body, "remade !", "remade /w==")) {
      for (Author writer : List.of(note.writer(), new Author("ben", 2))) {
        history.apply(new Edit.Annotation(writer, history.count(writer), null, false, text));
      }
    }

    assertThat(body).isEqualTo("remade AQNhbmEAAAAAAAAAAQOsAgAA");
    assertThat(new Remakes(history).notes()).containsExactly(note);
  }

  @Test
  void theProofOfADeleteIsTheSameNumberAsInTheBrowser() {
    var ben = new Author("ben", 1);
    var replica = new Replica();
    replica.insert(ben, 0, "He is 😀 not", 0);
    replica.delete(ben, 0, 3, 0);
    replica.insert(ben, 8, " guilty", 0);

    assertThat(new TypedDigests(replica.history()).through(new IdRange(ben, 15, 18)))
        .isEqualTo(855_259_899);
  }
}
