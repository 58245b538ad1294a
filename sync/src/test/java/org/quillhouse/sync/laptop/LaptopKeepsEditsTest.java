package org.quillhouse.sync.laptop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.Stage.Call;
import org.quillhouse.sync.wire.Reply;
import org.quillhouse.sync.wire.Request;
import org.quillhouse.sync.wire.Requests;
import org.quillhouse.sync.wire.Wire;
import org.quillhouse.text.Author;
import org.quillhouse.text.AuthorTable;
import org.quillhouse.text.Batch;
import org.quillhouse.text.Edit;
import org.quillhouse.text.Replica;
import org.quillhouse.text.Side;

/// R8 and R9, as the laptop keeps them.
class LaptopKeepsEditsTest {
  private static final Author BEN = new Author("ben", 1);

  private final Stage stage = new Stage(1);

  @Test
  void anEditIsSentAtOnceButNotSavedUntilItIsOnThisDiskToo() {
    OpenStory story = stage.open(stage.start(false), "budget");
    stage.syncMillis = 50;

    story.insert(0, "Hello");
    stage.pass(0);
    stage.calls.getFirst().acknowledge();

    assertThat(stage.events).containsExactly("link a1");
    stage.pass(50);
    assertThat(stage.events).containsExactly("link a1", "saved 1");
  }

  @Test
  void noNumberOfAuthorsMakesAnOpenTooLargeToSend() {
    OpenStory story = stage.open(stage.start(false), "budget");
    Call node = stage.calls.getFirst();
    story.insert(0, "x");
    Author own = story.replica().idAt(0).author();
    node.say(new Reply.Saved(1, List.of(new Reply.Ack(own.nonce(), 1))));
    var table = new AuthorTable();
    for (int nonce = 0; nonce < 10_000; nonce++) {
      var author = new Author("m".repeat(Author.MAX_USER_BYTES), nonce);
      var edit = new Edit.Insert(author, 0, null, null, Side.RIGHT, "many");
      node.say(new Reply.Edits(1, Batch.encode(List.of(edit), table)));
    }

    node.say(new Reply.Reopen(1));

    assertThat(node.heard)
        .filteredOn(request -> request instanceof Request.Open open && open.link() == 2)
        .singleElement()
        .matches(open -> Requests.encode(open).length < Wire.MAX_REQUEST_BYTES)
        .matches(open -> ((Request.Open) open).version().count(own) == 1);
  }

  @Test
  void aPowerCutAtAnyMomentKeepsEverySavedEditAndTheWordsThatItWasTypedInto() {
    int compactions = 0;
    for (long seed = 0; seed < 200; seed++) {
      var cut = new Stage(seed);
      OpenStory story = cut.open(cut.start(false), "budget");
      Call node = cut.calls.getFirst();
      var bens = new Replica();
      var table = new AuthorTable();
      var textAfter = new ArrayList<>(List.of(""));
      for (int keys = cut.random.nextInt(1, 150); keys > 0; keys--) {
        node.say(new Reply.Edits(1, Batch.encode(List.of(bens.insert(BEN, 0, "b", 0)), table)));
        story.insert(1, "a");
        textAfter.add(story.replica().text());
        cut.pass(cut.random.nextInt(2));
        node.acknowledge();
      }
      int saved = textAfter.size() - 1 - story.unsaved();

      cut.cutPower();
      OpenStory again = cut.open(cut.start(true), "budget");
      String text = again.replica().text();
      int kept = (int) again.insert(0, "!") - 1;

      assertThat(kept).as("seed %d", seed).isGreaterThanOrEqualTo(saved);
      assertThat(text).as("seed %d", seed).endsWith(textAfter.get(kept));
      assertThat(text.chars().filter(letter -> letter == 'a')).hasSize(kept);
      compactions += cut.renames;
    }
    assertThat(compactions).isGreaterThan(100);
  }

  @Test
  void aRestartSendsWhatIsUnsavedUnaskedAndLoadsNoOtherStory() {
    LaptopMachine laptop = stage.start(false);
    OpenStory finished = stage.open(laptop, "weather");
    finished.insert(0, "Rain");
    stage.pass(1);
    stage.calls.getFirst().acknowledge();
    finished.close();
    laptop.offline();
    stage.open(laptop, "verdict").insert(0, "Guilty");
    stage.pass(1);

    stage.cutPower();
    stage.filesRead.clear();
    stage.events.clear();
    stage.start(false);
    stage.calls.getFirst().welcome();
    stage.calls.getFirst().acknowledge();
    stage.pass(1);

    assertThat(stage.filesRead).containsExactly(AddressBook.FILE, Shelf.fileOf("verdict"));
    assertThat(stage.events).containsExactly("link a1", "saved 1");
    assertThat(stage.calls.getFirst().heard.getLast()).isEqualTo(new Request.Close(1));
  }

  @Test
  void aRestartBringsANewAuthorAndGoesOnCounting() {
    stage.open(stage.start(true), "budget").insert(0, "One");
    stage.pass(1);
    stage.cutPower();

    OpenStory story = stage.open(stage.start(true), "budget");

    assertThat(story.insert(3, " two")).isEqualTo(2);
    assertThat(story.replica().history().authorsOf("ana")).hasSize(2);
  }

  @Test
  void anEditThatTheClusterHasLostIsSentAgainThoughItWasAcknowledged() {
    LaptopMachine laptop = stage.start(false);
    stage.open(laptop, "budget").insert(0, "Hello");
    stage.pass(1);
    stage.calls.getFirst().acknowledge();

    laptop.offline();
    laptop.online();
    stage.calls.getLast().goLive();

    assertThat(stage.calls.getLast().offered).isEqualTo(stage.calls.getFirst().offered);
  }

  @Test
  void aHugePasteGoesUpAWindowAtATime() {
    stage.open(stage.start(false), "budget").insert(0, "x".repeat(1_000_000));
    Call node = stage.calls.getFirst();
    stage.pass(1);

    for (int windows = 0, received = 0; windows < 5; windows++) {
      assertThat(node.offered.stream().skip(received).mapToInt(Edit::weight).sum())
          .isLessThanOrEqualTo(Wire.WINDOW_WEIGHT);
      received = node.offered.size();
      node.giveReceipt(node.offered.getLast().end());
    }
    assertThat(node.offered.getLast().end()).isEqualTo(1_000_000);
    node.giveReceipt(1_000_000);
    assertThat(stage.events).containsExactly("link a1");
    node.acknowledge();

    assertThat(stage.events).containsExactly("link a1", "saved 1");
  }

  @Test
  void aBusyNodeIsAskedAgainUnaidedButAFirmRefusalWaitsForTheNextToken() {
    LaptopMachine laptop = stage.start(false);
    stage.open(laptop, "budget").insert(0, "Hello");
    Call node = stage.calls.getFirst();
    stage.pass(1);

    node.say(new Reply.Refused(1, true, "busy"));
    stage.pass(100);
    assertThat(node.offered).hasSize(2);

    node.say(new Reply.Refused(1, false, "readers may not edit"));
    stage.pass(1_000);
    assertThat(node.offered).hasSize(2);

    laptop.renew("a better token");
    node.acknowledge();
    assertThat(node.offered).hasSize(3);
    assertThat(stage.events).endsWith("refused: busy", "refused: readers may not edit", "saved 1");
  }

  @Test
  void aWatchedDownloadLetsTheUserTypeAndIsAllKeptThoughTheFileIsCompactedMeanwhile() {
    LaptopMachine laptop = stage.start(true);
    OpenStory story = stage.open(laptop, "budget");
    story.watch((_, _, _) -> {});
    laptop.online();
    Call node = stage.calls.getFirst();
    node.welcome();
    var bens = new Replica();
    var edits = new ArrayList<Edit>();
    while (edits.size() < 30_000) {
      edits.add(bens.insert(BEN, 0, "b", 0));
    }

    // Enough to start a compaction, which ends before the chunk does.
    for (int key = 0; key < 100; key++) {
      story.insert(0, "a");
    }
    node.say(new Reply.Chunk(1, 0, false, Batch.pack(edits)));
    assertThat(story.replica().length()).isBetween(101, 5_000);
    stage.pass(100);
    story.insert(100 + 30_000 - 1, "!");
    String text = story.replica().text();
    stage.pass(1);
    stage.cutPower();

    assertThat(stage.renames).isPositive();
    assertThat(stage.open(stage.start(true), "budget").replica().text()).isEqualTo(text);
  }

  @Test
  void aBrokenDownloadIsNoCopyAndGoesOnWhereItStopped() {
    var bens = new Replica();
    byte[] chunk = Batch.pack(List.of(bens.insert(BEN, 0, "The first half", 0)));
    stage.start(false).open("budget", _ -> {}, _ -> {});
    stage.pass(0);
    stage.calls.getFirst().welcome();
    stage.calls.getFirst().say(new Reply.Chunk(1, 100, false, chunk));
    stage.pass(300);
    stage.sync(Shelf.fileOf("budget"), () -> {});
    stage.pass(1);
    stage.cutPower();

    var opened = new ArrayList<OpenStory>();
    stage.start(false).open("budget", opened::add, _ -> {});
    stage.pass(0);
    stage.calls.getFirst().welcome();

    assertThat(opened).isEmpty();
    assertThat(stage.calls.getFirst().heard)
        .contains(new Request.Open(1, "budget", bens.history().version()));
  }

  @Test
  void aFolderIsForOneUser() {
    stage.open(stage.start(true), "budget").insert(0, "Ana's");
    stage.pass(1);
    stage.cutPower();

    stage.start(new Settings("ben", "token", List.of("a1"), false, true));

    assertThat(stage.events).containsExactly("the laptop's folder is another user's");
  }

  @Test
  void aLaptopWhoseDiskHasFailedTakesNoMoreEdits() {
    LaptopMachine laptop = stage.start(true);
    OpenStory story = stage.open(laptop, "budget");

    laptop.onDiskFailure("no space");

    assertThatThrownBy(() -> story.insert(0, "Hello")).hasMessageContaining("no space");
    assertThat(story.replica().text()).isEmpty();
  }
}
