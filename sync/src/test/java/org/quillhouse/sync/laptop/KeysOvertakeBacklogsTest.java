package org.quillhouse.sync.laptop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.wire.Reply;
import org.quillhouse.text.Author;
import org.quillhouse.text.AuthorTable;
import org.quillhouse.text.Batch;
import org.quillhouse.text.Edit;
import org.quillhouse.text.Id;
import org.quillhouse.text.Replica;
import org.quillhouse.text.Side;

class KeysOvertakeBacklogsTest {
  private static final Author BEN = new Author("ben", 2);
  private static final Author CAT = new Author("cat", 3);
  private static final Author DAN = new Author("dan", 4);

  private final Stage stage = new Stage(1);
  private final OpenStory story = stage.open(stage.start(false), "budget");
  private final StringBuilder screen = new StringBuilder();
  private final AuthorTable table = new AuthorTable();

  KeysOvertakeBacklogsTest() {
    story.watch((at, deleted, inserted) -> screen.replace(at, at + deleted, inserted));
  }

  @Test
  void aKeyIsShownBeforeABacklogThatWasSavedFirst() {
    stream(backlog(BEN, 2_000));
    stream(List.of(new Replica().insert(CAT, 0, "!", 0)));
    assertThat(screen.toString()).isEqualTo("!");

    stage.pass(100);
    assertThat(screen.toString()).hasSize(2_001).isEqualTo(story.replica().text());
  }

  @Test
  void aKeyTypedIntoABacklogWaitsOnlyForThePartBeforeIt() {
    stream(backlog(DAN, 2_000));
    stream(backlog(BEN, 2_000));
    stream(List.of(new Edit.Insert(CAT, 0, null, new Id(BEN, 99), Side.RIGHT, "!")));

    assertThat(screen.toString()).isEqualTo("b!" + "b".repeat(99));
  }

  @Test
  void aCopyThatNobodyWatchesTakesEditsAsTheyCome() {
    story.watch(null);
    stream(backlog(BEN, 2_000));

    assertThat(story.replica().length()).isEqualTo(2_000);
  }

  @Test
  void wordsTypedIntoABacklogSurviveThoughTheFileIsCompactedWhileItWaits() {
    stream(backlog(BEN, 3_000));
    stage.pass(500);
    story.insert(1, "!");
    stage.pass(10);
    String text = story.replica().text();
    stage.cutPower();

    assertThat(stage.renames).isPositive();
    assertThat(stage.open(stage.start(true), "budget").replica().text()).isEqualTo(text);
  }

  @Test
  void backlogsThatWaitForEachOtherEndTheConnection() {
    stream(each(BEN, CAT));
    stream(each(CAT, BEN));
    stage.pass(10);

    assertThat(stage.calls.getFirst().closed).isTrue();
  }

  private void stream(List<? extends Edit> edits) {
    stage.calls.getFirst().say(new Reply.Edits(1, Batch.encode(edits, table)));
  }

  private static List<Edit> backlog(Author author, int count) {
    var replica = new Replica();
    var edits = new ArrayList<Edit>();
    while (edits.size() < count) {
      edits.add(replica.insert(author, 0, "b", 0));
    }
    return edits;
  }

  private static List<Edit> each(Author author, Author after) {
    var edits = new ArrayList<Edit>();
    for (int step = 0; step < 20_000; step++) {
      edits.add(new Edit.Insert(author, step, null, new Id(after, step), Side.RIGHT, "b"));
    }
    return edits;
  }
}
