package org.quillhouse.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.Version;

/// Compares a frozen story with a replica, after three people have typed unaware of each other.
class FrozenStoryTest {
  private static final Id FIRST = new Id(new Author("robot", 7), 0);

  @Test
  void itHasTheTextTheIdsAndTheAnchorsOfAReplica() {
    for (int seed = 0; seed < 300; seed++) {
      var random = new Random(seed * 0x9E3779B97F4A7C15L);
      Replica story = typed(random);
      var frozen = new FrozenStory(story.history().frozen(), story.history().version(), _ -> {});
      byte[] snapshot = story.snapshot();
      for (Section section : Section.values()) {
        assertThat(frozen.text(section)).as("seed %d", seed).isEqualTo(story.text(section));
        for (int at = 0, length = story.length(section); at <= length; at++) {
          int to = Math.min(length, at + at % 9);
          Edit.Insert typed =
              Replica.load(List.of(snapshot)).insert(FIRST.author(), section, at, "!", 0);
          assertThat(frozen.draftInsert(FIRST, section, at, "!"))
              .as("seed %d", seed)
              .isEqualTo(
                  new Edit.Insert(
                      FIRST.author(), 0, null, typed.parent(), typed.root(), typed.side(), "!"));
          assertThat(frozen.idsBetween(section, at, to))
              .as("seed %d", seed)
              .isEqualTo(story.idsBetween(section, at, to));
        }
      }
    }
  }

  private static Replica typed(Random random) {
    List<Replica> copies = List.of(new Replica(), new Replica(), new Replica());
    for (int edits = random.nextInt(60); edits > 0; edits--) {
      int who = random.nextInt(copies.size());
      Replica copy = copies.get(who);
      var author = new Author("ana", who);
      Section section = Section.values()[random.nextInt(Section.values().length)];
      int length = copy.length(section);
      int at = random.nextBoolean() ? length : random.nextInt(length + 1);
      if (random.nextInt(5) == 0) {
        merge(copies.get(random.nextInt(copies.size())), copy);
      } else if (at < length && random.nextBoolean()) {
        copy.delete(author, section, at, at + 1 + random.nextInt(length - at), 0);
      } else {
        copy.insert(author, section, at, "a😀".repeat(random.nextInt(20) == 0 ? 200 : 1), 0);
      }
    }
    copies.forEach(copy -> merge(copy, copies.getFirst()));
    return copies.getFirst();
  }

  private static void merge(Replica from, Replica into) {
    from.history().lacking(Version.EMPTY, Integer.MAX_VALUE).forEach(into::apply);
  }
}
