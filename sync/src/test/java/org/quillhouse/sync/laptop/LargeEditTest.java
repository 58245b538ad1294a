package org.quillhouse.sync.laptop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.laptop.LaptopFixture.Call;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.AuthorTable;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.Version;

/// A transaction that takes many messages, on its way up from a laptop and down to one.
class LargeEditTest {
  private static final Author BEN = new Author("ben", 1);
  private static final String PASTE = "x".repeat(1_000_000);

  private final LaptopFixture fixture = new LaptopFixture(1);

  @Test
  void aLaptopStaysWithANodeThatGivesReceiptsThoughNothingIsSavedForLong() {
    fixture.open(fixture.start(false), "budget").insert(0, PASTE);
    Call node = fixture.calls.getFirst();
    fixture.pass(1);

    for (int part = 0; part < node.offered.size(); part++) {
      fixture.passWithHealthyOthers(50);
      node.answerPing();
      node.confirmUpload(node.offered.get(part).end());
    }
    assertThat(fixture.nowMillis()).isGreaterThan(3_000);
    assertThat(fixture.links()).containsExactly(node.node);

    for (int beats = 0; beats < 10; beats++) {
      fixture.passWithHealthyOthers(100);
      node.answerPing();
    }
    assertThat(fixture.links()).as("the acknowledgement is overdue").hasSizeGreaterThan(1);
  }

  @Test
  void afterABreakALaptopGoesBackToTheNodeThatHasItsPartsAndSendsOnlyTheRest() {
    fixture.open(fixture.start(false), "budget").insert(0, PASTE);
    Call first = fixture.calls.getFirst();
    fixture.pass(1);
    first.confirmUpload(first.offered.getLast().end());

    first.laptop.onClosed();
    fixture.pass(10);
    assertThat(fixture.calls.getLast().node).isNotEqualTo(first.node);
    fixture.calls.getLast().welcome();
    Call again = fixture.calls.getLast();
    again.welcome();
    assertThat(again.node).isEqualTo(first.node);
    assertThat(again.offered).containsExactly(first.offered.getFirst());
    again.confirmUpload(900_000);

    assertThat(again.offered.get(1).number()).isEqualTo(900_000);
    again.acknowledge();
    assertThat(fixture.events).endsWith("saved 1");
  }

  @Test
  void aLaptopGoesBackToTheNodeThatHasItsPartsThoughItsStandbyBrokeToo() {
    OpenStory story = fixture.open(fixture.start(false), "budget");
    Call first = fixture.calls.getFirst();
    Call standby = fixture.awaitStandby();
    story.insert(0, PASTE);
    fixture.pass(1);
    first.confirmUpload(first.offered.getLast().end());

    first.laptop.onClosed();
    fixture.pass(1);
    assertThat(fixture.links()).endsWith(standby.node);
    fixture.calls.getLast().laptop.onClosed();
    standby.laptop.onClosed();
    fixture.pass(10);
    Call third = fixture.calls.getLast();
    assertThat(third.node).isNotEqualTo(first.node);
    third.welcome();

    assertThat(fixture.calls.getLast().node).isEqualTo(first.node);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void afterABreakAnUploadWaitsAMomentForTheNodeThatHasItsParts(boolean isThatNodeSilent) {
    fixture.open(fixture.start(false), "budget").insert(0, PASTE);
    Call first = fixture.calls.getFirst();
    fixture.pass(1);
    first.confirmUpload(first.offered.getLast().end());
    first.laptop.onClosed();
    fixture.pass(10);
    Call other = fixture.calls.getLast();
    other.welcome();
    Call again = fixture.calls.getLast();

    other.confirmUpload(other.offered.getLast().end());
    fixture.pass(50);
    assertThat(other.offered).hasSize(1);

    if (!isThatNodeSilent) {
      again.laptop.onClosed();
    }
    for (int waited = 0; waited < (isThatNodeSilent ? 2_000 : 50); waited += 50) {
      other.answerPing();
      fixture.pass(50);
    }
    assertThat(other.offered).hasSizeGreaterThan(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDownloadThatBreaksOffShowsNoneOfAPasteAndGoesOnAfterARestart(boolean watched) {
    Edit paste = new Replica().insert(BEN, 0, "Verdict: not guilty".repeat(100), 0);
    LaptopMachine laptop = fixture.start(true);
    OpenStory story = fixture.open(laptop, "budget");
    story.watch(watched ? (_, _, _) -> {} : null);
    laptop.online();
    Call node = fixture.calls.getLast();
    node.welcome();

    // Enough that the file is compacted with the parts in it.
    for (int from = 0; from < 1_800; from += 100) {
      node.say(chunk(paste.slice(from, from + 100)));
    }
    story.insert(0, "!");
    fixture.pass(500);
    assertThat(fixture.renames).isPositive();
    assertThat(story.replica().text()).isEqualTo("!");

    fixture.cutPower();
    laptop = fixture.start(true);
    story = fixture.open(laptop, "budget");
    assertThat(story.replica().text()).isEqualTo("!");

    laptop.online();
    node = fixture.calls.getLast();
    node.welcome();
    assertThat(node.heard)
        .anyMatch(it -> it instanceof Request.Open open && open.version().count(BEN) == 1_800);
    node.say(chunk(paste.slice(1_800, 1_900)));
    assertThat(story.replica().length()).isEqualTo(1_901);
  }

  @Test
  void aWatcherHearsOfOneChangeForEachPlaceAndWhichIsTheLast() {
    var bens = new Replica();
    bens.insert(BEN, 0, "He is guilty, he says.", 0);
    bens.insert(BEN, 6, "not ", 0);
    OpenStory story = fixture.open(fixture.start(false), "budget");
    Call node = fixture.calls.getFirst();
    var table = new AuthorTable();
    Version before = bens.history().version();
    node.say(
        new Reply.Edits(
            1, Batch.encode(bens.history().lacking(Version.EMPTY, 999), table), List.of()));
    var heard = new ArrayList<String>();
    story.watch(
        new StoryWatcher() {
          @Override
          public void changed(int at, int deleted, String inserted) {
            heard.add(at + " -" + deleted + " +" + inserted);
          }

          @Override
          public void changedInPart(int at, int deleted, String inserted) {
            changed(at, deleted, inserted + "...");
          }
        });

    bens.beginTransaction(18);
    bens.delete(BEN, 3, 16, 0);
    bens.insert(BEN, 3, "lied", 0);
    bens.insert(BEN, 9, "s", 0);
    for (Edit edit : bens.history().lacking(before, 999)) {
      assertThat(heard).isEmpty();
      node.say(new Reply.Edits(1, Batch.encode(List.of(edit), table), List.of()));
    }

    assertThat(heard).containsExactly("3 -13 +lied...", "9 -0 +s");
  }

  @Test
  void aWatcherHearsOfOneDeleteOverThousandsOfScatteredPiecesAsOneChange() {
    var bens = new Replica();
    var random = new Random(1);
    for (int piece = 0; piece < 5_000; piece++) {
      bens.insert(BEN, random.nextInt(bens.length() + 1), "abcdef ", 0);
    }
    OpenStory story = fixture.open(fixture.start(false), "budget");
    Call node = fixture.calls.getFirst();
    var table = new AuthorTable();
    List<Edit> typed = bens.history().lacking(Version.EMPTY, Integer.MAX_VALUE);
    node.say(new Reply.Edits(1, Batch.encode(typed, table), List.of()));
    var heard = new ArrayList<String>();
    story.watch((at, deleted, _) -> heard.add(at + " -" + deleted));

    node.say(new Reply.Edits(1, Batch.encode(bens.delete(BEN, 10, 34_990, 0), table), List.of()));

    assertThat(heard).containsExactly("10 -34980");
  }

  @Test
  void aDeleteOfMoreThan300000PiecesIsRefusedAndChangesNothing() {
    OpenStory story = fixture.open(fixture.start(false), "budget");
    Call node = fixture.calls.getFirst();
    var bens = new Replica();
    // Each goes before the last, so no two are one piece.
    for (int pieces = 0; pieces < 300_001; pieces++) {
      bens.insert(BEN, 0, "x", 0);
    }
    List<Edit> edits = bens.history().lacking(Version.EMPTY, Integer.MAX_VALUE);
    var table = new AuthorTable();
    for (int from = 0; from < edits.size(); from += 1_000) {
      List<Edit> some = edits.subList(from, Math.min(edits.size(), from + 1_000));
      node.say(new Reply.Edits(1, Batch.encode(some, table), List.of()));
    }

    assertThatIllegalArgumentException()
        .isThrownBy(() -> story.delete(0, 300_001))
        .withMessageContaining("300,000");
    fixture.pass(1);
    assertThat(story.replica().length()).isEqualTo(300_001);
    assertThat(node.offered).isEmpty();

    story.delete(0, 300_000);
    assertThat(story.replica().text()).isEqualTo("x");
  }

  private static Reply.Chunk chunk(Edit part) {
    return new Reply.Chunk(1, 1, true, Batch.encode(List.of(part)), List.of());
  }
}
