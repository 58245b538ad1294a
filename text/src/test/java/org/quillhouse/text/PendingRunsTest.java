package org.quillhouse.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// A watcher who only listens, and so leaves many runs open at once.
class PendingRunsTest {
  private static final class Typist {
    final Author author;
    final Replica replica = new Replica();
    Caret caret = Caret.START;

    Typist(int number) {
      author = new Author("typist-" + number, number);
    }

    List<? extends Edit> press(RandomGenerator random, String key) {
      int at =
          random.nextInt(8) == 0 ? random.nextInt(replica.length() + 1) : replica.positionOf(caret);
      if (at > 0 && random.nextInt(8) == 0) {
        int from = Math.max(0, at - 1 - random.nextInt(4));
        caret = replica.caretAt(from);
        return replica.delete(author, from, at, 0);
      }
      Edit edit = replica.insert(author, at, key, 0);
      caret = replica.caretAt(at + 1);
      return List.of(edit);
    }
  }

  @Test
  void theChangesThatAWatcherHearsAddUpToTheText() {
    Seeds.forEach(
        200,
        random -> {
          var typists = IntStream.range(0, 6).mapToObj(Typist::new).toList();
          var typed = new ArrayList<Edit>();
          var watcher = new Replica();
          var unwatched = new Replica();
          var shown = new StringBuilder();
          for (int key = 0; key < 400; key++) {
            Typist typist = typists.get(random.nextInt(typists.size()));
            if (random.nextInt(3) == 0) {
              typed.forEach(typist.replica::apply);
            }
            for (Edit edit : typist.press(random, Character.toString(0x4E00 + key))) {
              typed.add(edit);
              unwatched.apply(edit);
              watcher.apply(edit, (at, deleted, text) -> shown.replace(at, at + deleted, text));
            }
            assertThat(shown).hasToString((random.nextInt(100) == 0 ? watcher : unwatched).text());
          }
          watcher.checkInvariants();
          assertThat(watcher.text()).isEqualTo(unwatched.text());
        });
  }
}
