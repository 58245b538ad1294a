package org.quillhouse.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.SectionSteps;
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

  /// Each version is asked about twice: in the history that was asked before, and in a new copy,
  /// which has no summaries.
  @Test
  void whatIsKeptFromEarlierVersionsChangesNoAnswer() {
    int unwalked = 0;
    for (int seed = 0; seed < 60; seed++) {
      var random = new Random(seed * 0x9E3779B97F4A7C15L);
      List<Replica> copies = List.of(longSinceDeleted(), longSinceDeleted(), longSinceDeleted());
      Replica story = copies.getFirst();
      var earlier = new ArrayList<History>();
      for (int round = 0; round < 80; round++) {
        change(copies, random.nextInt(4) > 0 ? 0 : random.nextInt(copies.size()), random);
        earlier.add(story.history().frozen());
        History asked = earlier.get(oftenTheLast(earlier.size(), random));
        History then = earlier.get(oftenTheLast(earlier.indexOf(asked) + 1, random));
        var walks = new ArrayList<Long>();
        var kept = new FrozenStory(asked, then.version(), walks::add);
        Replica fresh = new Replica();
        then.lacking(Version.EMPTY, Integer.MAX_VALUE).forEach(fresh::apply);
        var walked = new FrozenStory(fresh.history(), then.version(), _ -> {});

        Section section = random.nextInt(4) > 0 ? Section.BODY : Section.HEADLINE;
        assertThat(answersOf(kept, section))
            .as("seed %d", seed)
            .isEqualTo(answersOf(walked, section));
        assertThat(kept.heads()).containsExactlyInAnyOrderElementsOf(headsOf(then));
        assertThat(SectionSteps.countIn(then, Set.of(section)))
            .isEqualTo(new SectionSteps(fresh.history()).in(section));
        unwalked += walks.isEmpty() ? 1 : 0;
      }
    }
    assertThat(unwalked).as("answers that needed no walk, of 4,800").isGreaterThan(1_500);
  }

  private static int oftenTheLast(int count, Random random) {
    return random.nextInt(8) > 0 ? count - 1 : Math.max(0, count - 1 - random.nextInt(4));
  }

  private static List<Object> answersOf(FrozenStory story, Section section) {
    int length = story.length(section);
    var answers = new ArrayList<Object>(story.idsBetween(section, 0, length));
    answers.add(story.text(section));
    for (int at = 0; at <= length; at++) {
      answers.add(story.draftInsert(FIRST, section, at, "!"));
    }
    return answers;
  }

  private static List<Id> headsOf(History history) {
    var heads = new HashSet<Id>();
    history.version().forEach((author, count) -> heads.add(new Id(author, count - 1)));
    for (Edit edit : history.lacking(Version.EMPTY, Integer.MAX_VALUE)) {
      if (edit.stamp() != null) {
        edit.stamp().saw().forEach(heads::remove);
      }
    }
    return List.copyOf(heads);
  }

  private static Replica longSinceDeleted() {
    var story = new Replica();
    var author = new Author("ben", 1);
    for (int count = 0; count < 500; count++) {
      story.insert(author, 0, "x", 0);
    }
    story.delete(author, 0, 500, 0);
    return story;
  }

  private static Replica typed(Random random) {
    List<Replica> copies = List.of(new Replica(), new Replica(), new Replica());
    for (int edits = random.nextInt(60); edits > 0; edits--) {
      change(copies, random.nextInt(copies.size()), random);
    }
    copies.forEach(copy -> merge(copy, copies.getFirst()));
    return copies.getFirst();
  }

  private static void change(List<Replica> copies, int who, Random random) {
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

  private static void merge(Replica from, Replica into) {
    from.history().lacking(Version.EMPTY, Integer.MAX_VALUE).forEach(into::apply);
  }
}
