package org.quillhouse.sync.laptop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.AuthorTable;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.history.Version;

/// The review marks a sentence only if stamps show that its typist had the words that others
/// delete.
class LaptopNamesNearbyWordsTest {
  private static final Author CLEO = new Author("cleo", 1);
  private static final int FAR = 1_500;

  private final LaptopFixture fixture = new LaptopFixture(1);
  private final OpenStory story = fixture.open(fixture.start(false), "budget");
  private final AuthorTable table = new AuthorTable();
  private final Replica cleos = new Replica();

  @BeforeEach
  void beginARun() {
    arrive(cleos.insert(CLEO, 0, "It is 9. " + "x".repeat(FAR), 0));
    story.insert(3, "really");
  }

  @Test
  void aRunThatGoesOnNamesAWordThatCameBesideIt() {
    Edit not = arrive(cleos.insert(CLEO, 6, "not ", 0));
    fixture.pass(1_000);

    story.insert(9, " ");

    assertThat(namedSteps()).contains(new Id(CLEO, not.end() - 1));
  }

  @Test
  void soDoesARunOfBackspaces() {
    story.delete(8, 9);
    Edit not = arrive(cleos.insert(CLEO, 0, "Not ", 0));
    fixture.pass(1_000);

    story.delete(11, 12);

    assertThat(namedSteps()).contains(new Id(CLEO, not.end() - 1));
  }

  @Test
  void inACrowdTheNearbyWordIsNamedFirst() {
    List<byte[]> draft = List.of(cleos.snapshot());
    long nowSeconds = stamps().getLast().epochSeconds();
    Edit not = arrive(cleos.insert(CLEO, 6, "not ", nowSeconds));
    for (int i = 0; i < 2 * CausalStamp.MAX_SAW; i++) {
      arrive(Replica.load(draft).insert(new Author("dev", i + 1), FAR, "y", 0));
    }

    story.insert(0, "So ");

    assertThat(namedSteps()).contains(new Id(CLEO, not.end() - 1));
  }

  @Test
  void wordsFarAwayCostNoStampAndNearOnesOnlyOneASecond() {
    arrive(cleos.insert(CLEO, FAR, "far", 0));
    fixture.pass(1_000);
    story.insert(9, "y");
    assertThat(stamps()).hasSize(1);

    fixture.pass(1_000);
    for (int key = 0; key < 5; key++) {
      arrive(cleos.insert(CLEO, 6, "n", 0));
      story.insert(10 + key, "y");
    }
    assertThat(stamps()).hasSize(2);
  }

  private Edit arrive(Edit edit) {
    fixture.calls.getFirst().say(new Reply.Edits(1, Batch.encode(List.of(edit), table), List.of()));
    return edit;
  }

  private List<CausalStamp> stamps() {
    return story.replica().history().lacking(Version.EMPTY, Integer.MAX_VALUE).stream()
        .filter(edit -> edit.author().user().equals("ana"))
        .flatMap(edit -> Stream.ofNullable(edit.stamp()))
        .toList();
  }

  private List<Id> namedSteps() {
    return stamps().stream().flatMap(stamp -> stamp.saw().stream()).toList();
  }
}
